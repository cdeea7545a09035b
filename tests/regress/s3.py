"""A bucket on loopback that answers as Amazon's S3 is documented to. Usage: s3.py DIRECTORY PORT

ETags are MD5s, any key is allowed, and signatures are not checked. Objects are files under DIRECTORY/objects, named by
their quoted keys. It says that it keeps versions, but keeps only the newest.
Each request is noted in DIRECTORY/requests. A fault is on while DIRECTORY has a file of its name:

  copy-fails          the next two CopyObjects to log/ do nothing, and answer 200 with the file's contents as the body
  conflicts           the first conditional PUT of each key that matches the file's pattern gets 409, and does nothing
  no-conditions       PUT ignores If-Match and If-None-Match
  bytes-per-second    all uploads together get no more than the number in the file
  refuses             every request gets 400 with the file's contents as the error's code
  log-goes-elsewhere  what is written under the first prefix in the file, as log, staged, or as the record of restores, goes under the second
  rejects             a PUT whose body has the file's contents gets 403
  unruly              a share of the requests meets SlowDown, 409, a lost answer, a short page or a partial deletion
"""
import hashlib
import os
import random
import re
import sys
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, quote, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

root, port = sys.argv[1], int(sys.argv[2])
os.makedirs(f"{root}/objects", exist_ok=True)
file = lambda key: f"{root}/objects/{quote(key, safe='')}"
tag = lambda data: f'"{hashlib.md5(data).hexdigest()}"'
def contents(path):
    try:
        with open(path, "rb") as it: return it.read()
    except FileNotFoundError: return None
tags = {unquote(name): tag(contents(f"{root}/objects/{name}")) for name in os.listdir(f"{root}/objects")}
lock, wire, free_at, log = threading.Lock(), threading.Lock(), [0], open(f"{root}/requests", "a", buffering=1)  # noqa: SIM115
conflicted, failed_copies = set(), []
fault = lambda name: contents(f"{root}/{name}")
unruly = lambda share: fault("unruly") is not None and random.random() < share
def elsewhere(key: str) -> str:
    prefixes = (fault("log-goes-elsewhere") or b"").decode().split()
    return re.sub(f"^{prefixes[0]}(?=/log/|/pages/0/staged/|/epochs/restores)", prefixes[1], key) if prefixes else key

class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def log_message(self, *_): pass
    def answer(self, status, body=b"", **headers):
        body = body.encode() if isinstance(body, str) else body
        print(f"{time.time():.2f} {self.kind} {status} {self.size or len(body)} {self.key}", file=log)
        self.send_response(status)
        if status == 200 and self.command == "PUT": self.send_header("x-amz-version-id", os.urandom(16).hex())
        for name, value in {"Content_Length": len(body), **headers}.items(): self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD": self.wfile.write(body)
    def error(self, status, code): self.answer(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")
    def read(self):
        parts, left = [], self.size
        while left:
            parts.append(self.rfile.read(min(left, 65536)))
            if not parts[-1]: raise ConnectionError
            left -= len(parts[-1])
            if rate := fault("bytes-per-second"):
                with wire: until = free_at[0] = max(free_at[0], time.time()) + len(parts[-1]) / int(rate)
                time.sleep(max(0, until - time.time()))
        return b"".join(parts)
    def serve(self):
        url = urlsplit(self.path)
        self.key, self.query = unquote(url.path[1:].partition("/")[2]), {k: v[0] for k, v in parse_qs(url.query, True).items()}
        self.size, self.kind = int(self.headers.get("Content-Length", 0)), self.command
        if self.command == "GET" and not self.key: self.kind, self.key = "LIST", self.query.get("prefix", "")
        if "x-amz-copy-source" in self.headers: self.kind = "COPY"
        if self.command == "PUT": self.key = elsewhere(self.key)
        try:
            body = self.read()
            if code := fault("refuses"): return self.error(400, code.decode().strip())
            if unruly(0.1): return self.error(503, "SlowDown")
            getattr(self, self.kind.lower())(body)
        except ConnectionError:
            print(f"{time.time():.2f} {self.kind} abandoned {self.size} {self.key}", file=log); self.close_connection = True
    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve
    def store(self, data, etag):
        with open(f"{root}/new", "wb") as it: it.write(data)
        os.rename(f"{root}/new", file(self.key)); tags[self.key] = etag
    def remove(self, key):
        with lock:
            if tags.pop(key, None): os.remove(file(key))
    def get(self, _):
        with lock: etag = tags.get(self.key); it = etag and open(file(self.key), "rb")  # noqa: SIM115
        if not etag: return self.error(404, "NoSuchKey")
        with it:
            stat = os.fstat(it.fileno()); size = stat.st_size
            headers = {"ETag": etag, "Last_Modified": formatdate(stat.st_mtime, usegmt=True), "Accept_Ranges": "bytes"}
            if self.headers.get("If-None-Match") == etag: return self.answer(304, **headers)
            if self.command == "HEAD": return self.answer(200, Content_Length=size, **headers)
            if not (span := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))): return self.answer(200, it.read(), **headers)
            first, last = (int(span[1]), min(int(span[2] or size), size - 1)) if span[1] else (max(0, size - int(span[2])), size - 1)
            if first >= size: return self.error(416, "InvalidRange")
            it.seek(first); self.answer(206, it.read(last - first + 1), Content_Range=f"bytes {first}-{last}/{size}", **headers)
    head = get
    def put(self, body):
        match, absent, etag = self.headers.get("If-Match"), self.headers.get("If-None-Match"), tag(body)
        if (text := fault("rejects")) and text.strip() in body: return self.error(403, "QuotaExceeded")
        if fault("no-conditions") is not None: match = absent = None
        if (match or absent) and (pattern := fault("conflicts")) and re.search(pattern.decode().strip(), self.key) and self.key not in conflicted:
            conflicted.add(self.key); return self.error(409, "ConditionalRequestConflict")
        if (match or absent) and unruly(0.2): return self.error(409, "ConditionalRequestConflict")
        with lock:
            old = tags.get(self.key)
            refusal = (404, "NoSuchKey") if match and not old else (412, "PreconditionFailed") if match and match != old or absent and old else None
            if not refusal: self.store(body, etag)
        if refusal: return self.error(*refusal)
        if unruly(0.1): return self.error(500, "InternalError")
        if unruly(0.1): raise ConnectionError
        self.answer(200, ETag=etag)
    def copy(self, _):
        source = elsewhere(unquote(self.headers["x-amz-copy-source"]).lstrip("/").partition("/")[2])
        if source not in tags: return self.error(404, "NoSuchKey")
        if (body := fault("copy-fails")) is not None and "/log/" in self.key and len(failed_copies) < 2:
            failed_copies.append(self.key); self.kind = "COPY-FAILED"; return self.answer(200, body)
        if unruly(0.2): return self.error(200, random.choice(["InternalError", "SlowDown"]))
        with lock: etag = tags[source]; self.store(contents(file(source)), etag)
        self.answer(200, f"<CopyObjectResult><ETag>{etag}</ETag></CopyObjectResult>")
    def delete(self, _): self.remove(self.key); self.answer(204)
    def post(self, body):
        keys, results = [unescape(it) for it in re.findall("<Key>(.*?)</Key>", body.decode())], ""
        if len(keys) > 1000: return self.error(400, "MalformedXML")
        for key in keys:
            if unruly(0.2): results += f"<Error><Key>{escape(key)}</Key><Code>InternalError</Code><Message>Try again</Message></Error>"
            else: self.remove(key); results += f"<Deleted><Key>{escape(key)}</Key></Deleted>"
        self.key = f"({len(keys)} keys)"; self.answer(200, f"<DeleteResult>{results}</DeleteResult>")
    def list(self, _):
        if "versioning" in self.query: return self.answer(200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        prefix, after, delimiter = self.key, unquote(self.query.get("continuation-token", "")).removeprefix("t") or self.query.get("start-after", ""), self.query.get("delimiter")
        entry = lambda key: key[:key.index(delimiter, len(prefix)) + 1] if delimiter and delimiter in key[len(prefix):] else key
        with lock:
            entries = sorted(it for it in {entry(key) for key in tags if key.startswith(prefix)} if it > after)
            page = entries[:random.randrange(8) if unruly(0.5) else 1000]
            rows = "".join(f"<Contents><Key>{escape(it)}</Key><Size>{os.path.getsize(file(it))}</Size><ETag>{tags[it]}</ETag>"
                           f"<LastModified>{time.strftime('%FT%T.000Z', time.gmtime(os.path.getmtime(file(it))))}</LastModified></Contents>" if it in tags else
                           f"<CommonPrefixes><Prefix>{escape(it)}</Prefix></CommonPrefixes>" for it in page)
        more = len(page) < len(entries) and f"<NextContinuationToken>t{quote(page[-1] if page else after)}</NextContinuationToken>"
        self.answer(200, f"<ListBucketResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more or ''}{rows}</ListBucketResult>")

ThreadingHTTPServer.request_queue_size = 512
ThreadingHTTPServer.handle_error = lambda *_: None
ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever()

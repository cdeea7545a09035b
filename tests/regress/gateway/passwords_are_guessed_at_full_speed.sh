#!/bin/bash
# Bug: K19
# State: mended
# CI: no
# K19. Sixty wrong passwords take at least 2.9 s at each port, and the right one then still gets in.
. "$(dirname "$0")/../lib.sh"
up; role
PRIMARY=$(st "next(x['url'] for x in n.values() if x['state'] == 'leading')")
ANALYSTS=$(st "s['analysts_url']")
URLS="$U_OLTP $U_OLAP postgresql://u:p@${ANALYSTS#*@} postgresql://u:p@${PRIMARY#*@}" timeout 90 python3 - <<'P'
import functools, hashlib
from concurrent.futures import ThreadPoolExecutor
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)
def guess(url):
    try: Client(url.replace(":p@", ":wrong@"), timeout=60)
    except ConnectionError as error: return "28P01" in str(error)
def seconds_at(url):
    Client(url, timeout=60); began = time.monotonic()
    assert all(ThreadPoolExecutor(2).map(guess, [url] * 60))
    Client(url, timeout=60); return time.monotonic() - began
print(took := [seconds_at(url) for url in E["URLS"].split()])
sys.exit(min(took) < 2.9)
P

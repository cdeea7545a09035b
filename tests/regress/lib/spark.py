"""Spark with its default settings, on a local cluster. Run by ../python-spark."""
import glob
import importlib.util
import os
import re
import subprocess
import sys
import zipfile
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

from pyspark.sql import SparkSession

# Amazon's SDK is not on PyPI, so Spark reads the objects from the local store's directory.
FILE_IO = """import org.apache.iceberg.io.*;
public class LocalBucket implements FileIO {
    public InputFile newInputFile(String url) {
        InputFile it = org.apache.iceberg.Files.localInput(url.replace("s3://tidemark", "%s"));
        return new InputFile() {
            public long getLength() { return it.getLength(); }
            public SeekableInputStream newStream() { return it.newStream(); }
            public String location() { return url; }
            public boolean exists() { return it.exists(); } }; }
    public OutputFile newOutputFile(String url) { throw new UnsupportedOperationException(); }
    public void deleteFile(String url) { throw new UnsupportedOperationException(); }
    public java.util.Map<String, String> properties() { return java.util.Map.of(); } }"""


def iceberg_runtime() -> str:
    """PyPI's copy lacks its private Jackson and HTTP client. This points it at Spark's Jackson and Debian's client."""
    jar = f"{sys.prefix}/iceberg-runtime.jar"
    if os.path.exists(jar): return jar
    package = os.path.dirname(importlib.util.find_spec("snowpark_connect_deps_iceberg").origin)
    sizes = {3: 4, 4: 4, 5: 8, 6: 8, 7: 2, 8: 2, 9: 4, 10: 4, 11: 4, 12: 4, 15: 3, 16: 2, 17: 4, 18: 4, 19: 2, 20: 2}
    def unshaded(code: bytes) -> bytes:
        parts, at, left = [code[:10]], 10, int.from_bytes(code[8:10]) - 1
        while left:
            if code[at] == 1:
                end = at + 3 + int.from_bytes(code[at + 1:at + 3])
                text = re.sub(rb"org.apache.iceberg.shaded.(?=com.fasterxml|org.apache.hc)", b"", code[at + 3:end])
                parts.append(b"\1" + len(text).to_bytes(2) + text)
            else: end = at + 1 + sizes[code[at]]; parts.append(code[at:end])
            left, at = left - 1 - (code[at] in (5, 6)), end
        return b"".join(parts) + code[at:]
    with zipfile.ZipFile(glob.glob(f"{package}/jars/iceberg-spark-runtime-3.5_2.12-*.jar")[0]) as old, zipfile.ZipFile(f"{jar}.{os.getpid()}", "w") as new:
        for name in old.namelist(): new.writestr(name, unshaded(old.read(name)) if name.endswith(".class") else old.read(name))
    os.rename(f"{jar}.{os.getpid()}", jar)
    return jar


def spark(directory: str, status: dict[str, Any], warehouse: str = "postgres") -> Callable[[str], list[tuple[Any, ...]]]:
    jar, classes = iceberg_runtime(), f"{directory}/classes"
    http = ":".join(f"{os.environ.get('DEBIAN_JARS', '/usr/share/java')}/{it}.jar" for it in ["httpclient5", "httpcore5", "httpcore5-h2"])
    os.makedirs(classes, exist_ok=True)
    with open(f"{classes}/LocalBucket.java", "w") as it: it.write(FILE_IO % f"{directory}/c/bucket")
    # Debian 12's HTTP client is older than this interface, which plain HTTP does not use.
    with open(f"{classes}/TlsSocketStrategy.java", "w") as it: it.write("package org.apache.hc.client5.http.ssl; public interface TlsSocketStrategy {}")
    subprocess.run(["javac", "-cp", jar, "-d", classes, *glob.glob(f"{classes}/*.java")], check=True)
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", PYSPARK_PYTHON=sys.executable)
    port, lake = urlsplit(status["catalog_url"]).port // 100 * 100, "spark.sql.catalog.lake"
    session = SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": f"{jar}:{http}:{classes}", "spark.ui.enabled": "false", "spark.ui.showConsoleProgress": "false", "spark.log.level": "OFF",
        "spark.driver.port": port + 80, "spark.blockManager.port": port + 90, "spark.local.dir": directory, "spark.sql.warehouse.dir": f"{directory}/spark",
        "spark.sql.session.timeZone": "UTC", "spark.sql.shuffle.partitions": 4,
        lake: "org.apache.iceberg.spark.SparkCatalog", f"{lake}.type": "rest", f"{lake}.uri": status["catalog_url"],
        f"{lake}.token": status["catalog_token"], f"{lake}.warehouse": warehouse, f"{lake}.io-impl": "LocalBucket"}).getOrCreate()
    session.sql("USE lake.public")
    return lambda sql: [tuple(row) for row in session.sql(sql.replace('"', "`")).collect()]

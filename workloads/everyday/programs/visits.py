"""PySpark: finds each user's sessions with a window function, and ranks the pages on which they begin."""

from glob import glob

from pyspark.sql import SparkSession, Window
from pyspark.sql import functions as F

spark = SparkSession.builder.config(map={"spark.sql.shuffle.partitions": 8, "spark.ui.enabled": False}).getOrCreate()

log = spark.read.parquet(*sorted(glob("log-*.parquet")))
gap = F.col("time") - F.lag("time").over(Window.partitionBy("user").orderBy("time", "path", "bytes"))
entries = log.withColumn("gap", gap).where("gap IS NULL OR gap > 1800000")
ranking = entries.groupBy("path").agg(F.count("*").alias("sessions"), F.sum("bytes"))
with open("output", "w") as output:
    for row in ranking.orderBy(F.desc("sessions"), "path").take(10_000):
        print(*row, file=output)
spark.stop()

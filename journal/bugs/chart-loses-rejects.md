# Under the chart, a connector's file of rejects went with its pod

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading: the only place that a connector could write to was an `emptyDir`.

**Cause.** The chart gave connectors no volume.

**Fix.** A connector with `--rejects` gets a persistent volume at that file's folder.

**Cost.** A volume of 1 GiB for each such connector.

**Test.** `test_a_file_of_rejects_outlives_its_pod` in `python/tests/packaged/test_deploy.py`.

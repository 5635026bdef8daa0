# With keys, the chart's cluster could not be restored

> Area: backups, the commands and Python. Status: fixed.

**Found by** an outside test of the operator's tools.

**How it showed.** `restore --config` ended with "certificate not valid for name freight-node-0…".

**Cause.** It called the pods by the configuration's addresses, and the certificate that the manual makes names only their Service.

**Fix.** `restore --gateways` names other addresses. To have the certificate name the pods would have helped only new clusters.

**Cost.** None.

**Test.** `test_a_restore_goes_through_the_only_name_that_the_certificate_has`. It runs plain processes, and not Kubernetes.

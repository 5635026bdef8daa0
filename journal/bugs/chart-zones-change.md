# A change of the chart's zones gave every pod a new volume

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading: the StatefulSets are named after the zones, so an upgrade with other zones would start an empty cluster
behind the same Service.

**Cause.** Only a document said that they cannot be changed.

**Fix.** The chart looks up the installed configuration, and refuses an upgrade that changes any node's address.

**Cost.** None. Tools that only render the chart cannot look anything up, and are not protected. It has not run against a real Kubernetes.

**Test.** `test_an_upgrade_may_not_give_the_nodes_other_pods` in `python/tests/packaged/test_deploy.py`.

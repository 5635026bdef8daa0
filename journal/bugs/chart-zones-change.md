# A change of the chart's zones gave every pod a new volume

> Area: connectors and the chart. Status: fixed.

**How it showed.** By reading: the StatefulSets are named after the zones, so an upgrade with other zones would start an empty cluster
behind the same Service.

**Cause.** Only a document said that they cannot be changed.

**Fix.** The chart looks up the installed configuration, and refuses an upgrade that changes any node's address.

Tools that only render the chart cannot look anything up. For those, an immutable ConfigMap has one key, a hash of the zones, and every node's container needs that key.
Kubernetes refuses the changed ConfigMap, so pods of other zones do not start. Volumes that are not named after zones would have been simpler, but every installed cluster would have lost its own.

**Cost.** One more object, and one restart of the pods. A tool that deletes and remakes objects which it cannot change gets round it. It has not run against a real Kubernetes.

**Test.** `test_an_upgrade_may_not_give_the_nodes_other_pods` and `test_pods_of_other_zones_cannot_start_although_the_chart_is_only_rendered` in `python/tests/packaged/test_deploy.py`.

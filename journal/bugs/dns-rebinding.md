# A web page could read and drop the graphs of a cluster without tokens

> Area: the gateway and keys. Status: fixed.

**How it showed.** A page on `evil.example`, whose name then resolved to the browser's loopback, read and dropped the graphs of the shipped
Compose cluster. A page on a name without a dot did the same to a cluster from plain `up`.

**Cause.** Such a page counts as the gateway's own site, and only its `Host` gives it away. `"insecure": true` turned the check of `Host`
off, and names without a dot always passed it.

**Fix.** Without tokens a gateway answers only to addresses, `localhost`, the hosts of the configuration's nodes, and its new
`gateway_names`. The chart lists its Service's names there.

**Cost.** An insecure cluster that is called by another name, such as a load balancer's, gets 403 until that name is in `gateway_names`. The
answer says so.

**Test.** `an_insecure_gateway_answers_only_to_the_names_that_it_was_given` in `tools/roundhouse/tests/secure.rs`, and
`test_the_charts_gateways_answer_to_the_names_of_their_service`.

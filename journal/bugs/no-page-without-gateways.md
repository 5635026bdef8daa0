# With all gateways down, the alerts raised only a ticket

> Area: connectors and the chart. Status: fixed.

**Found by.** A tester of the members, by reading.

**Cause.** `RoundhouseNoQuorum` used only a series that the gateways themselves export.

**Fix.** It also fires when no gateway can be scraped.

**Cost.** None.

**Test.** "it pages when no gateway answers" in `deploy/alerts.test.yml`.

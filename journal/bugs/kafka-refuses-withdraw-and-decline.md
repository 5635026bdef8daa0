# From-kafka refuses withdraw and decline, and the manual did not say so

> Area: connectors and the chart. Status: fixed in part.

**Found by** an outside test of the connectors.

**How it shows.** Such a record is bad. The error names the op to use in its place.

**Cause.** In a full cluster, deletes overtake and cancel the inserts before them. That has not been worked out for ops whose effect depends on a claim, so they are refused on purpose. The manual's list of exceptions was not brought up to date.

**Fix.** It is now. The connector still does not take them.

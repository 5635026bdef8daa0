# A press in the console acted on a newer graph of the same name

> Area: the gateway and keys. Status: fixed.

**How it showed.** Release was pressed, and its dialog left open. The graph was dropped and made anew, and the same pair claimed. Accepting the dialog ended the new graph's claim.

**Cause.** The console's writes named only the graph's name. Claims could not name its id at all.

**Fix.** Claims and imports take `graph_id`, and each button carries the id of the graph that it was shown for.

These were found with it.

| how it showed | fix |
|---|---|
| Carriers beyond the eighth could not be booked | More options lists further edges, without their holders or prices, which would take a read each |
| A route graph was called empty until its first ranking, and one with only zero scores gave no reason | Both have their own words |
| With costs, a price was 42949572.96 beside a cost of 10.5, and the pairs showed no quality | Such a price is "a whole pair". The gap to the bound is shown as a cost where it is one |
| "Booked" and "Offered" stayed after another user's release or confirmation | The line follows the claim |
| A long depot's name widened the page | It wraps |
| The first steps went before their last link was used, and a name sought in `compat` was marked stale and led nowhere | They stay, and the look-up links to the other matchings |
| Back, the links to other gateways, the focus, Enter and too large an owner each lost the user | Each is mended |

**What is left.** No read gives a claim's deadline. So the console knows that a booking is firm only while its graph has no deadline at all, and otherwise still shows Confirm, which is harmless.

**Test.** `test_a_press_does_not_reach_a_newer_graph_of_the_same_name`, and those after it in `python/tests/test_console.py`.

# from-kafka took one field for another

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** `retire_right,12,40,60000` retired truck 12. A null cost became the freight's weight. CSV's text ids lost their spaces. With `--columns Op,…`, deletes were inserts.

**Cause.** A number was taken from the place of `dst` although a later field was filled. Null counted as absent. Every field was trimmed. Only JSON's names were matched in any case.

**Fix.** Such a line is bad. A field is chosen by its name, in any case, whatever its value. Text ids are not trimmed.

**Test.** `no_field_is_missed_or_taken_for_another`, `a_graph_with_costs_takes_a_cost_before_a_weight` and `text_ids_come_as_they_are_meant_in_each_format`.

**Cost.** None.

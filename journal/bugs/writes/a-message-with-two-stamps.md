# A message took the ID of the one whose headers it had copied

- About: a message that took another's ID
- State: fixed
- Commit: 47cd1d6b

**Found by** an independent model testing the Go client.

**How it showed.** A worker copied a message's headers to a second message, and `Inject` added `Waypoint-Message` beside `waypoint-message`. Half of the second workers' increments and deletes were taken for redeliveries, and did nothing.

**Cause.** Of several stamps, Go took the last by its text, Node.js the last in the headers, and Python the first. Two kin had the same effect: `waypoint.message_headers()` left a copied stamp in place during an outage, and a Celery subtask that was sent with its parent's headers kept the parent's stamp.

**Fix.** Every client takes the stamp with the latest time. A sender that gets no stamp writes `none`, which voids every copy. Celery stamps a task anew if its stamp is the running task's.

**Cost.** `waypoint.message_headers()` gives two headers in an outage, as it does otherwise.

[Three more cases](../recovery/stamps-of-retries-and-copies.md) were fixed later.

**Tests.** The conformance story "a message takes the latest of its stamps", and `test_subtask_with_its_parents_headers_has_a_stamp_of_its_own`.

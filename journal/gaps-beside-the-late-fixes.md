# Gaps beside the late fixes

**Found by** independent tests of the clients and of plain writes, by a model. All are open, and no fix has been tried. The causes are by reading.

**What a resumed generator starts.** A Python generator that is resumed in another context has its scope only in `_in_generators`. A task or thread that it starts inherits the caller's session, and misses the generator's writes. `test_what_a_resumed_generator_starts_has_its_session` is expected to fail.

**A branch that ends in a chord.** With `task_allow_error_cb_on_chord_header`, Celery's handler keeps that branch's session, and misses the others' writes. `_is_in_a_branch` does not look in a later chord's body. `test_error_handler_of_a_branch_that_ends_in_a_chord_has_no_session` is expected to fail.

**A set behind a delete.** An abandoned `DEL b; SET a` lands over a write that is sent just as a short stall ends. It is not [dated by arrival](dated-by-arrival.md), and `mayUndo` passes over versions from after the stall.

**An inherited lead.** `mayUndo` also passes over a plain write whose connection has read an ID from a fast clock, so an abandoned set undoes it.

**A needless `TIMEOUT`.** Once a record with a leading ID has settled, `madeBy` rises to that ID's time. A plain write that waits behind reads takes it for one made meanwhile.

**Scripts.** `abandoned_set_behind_a_delete.py` and `plain_writes_beside_leading_ids.py`, in `test/known/scripts`, show the last three.

## With no test yet

- A stalled `SET k; DEL k` and another client's `DEL k` can both count nothing, though the key was set and is gone. That came with [dating by arrival](dated-by-arrival.md).
- A resent atomic write's third and fourth copies erased 86 fills of 300.
- A gRPC reply type that only receives, and keeps its bytes, still has the token in them if a later interceptor forces the codec.

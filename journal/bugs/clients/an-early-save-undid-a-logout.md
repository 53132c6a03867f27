# The save before a stream undid a logout

- About: express-session's data, saved out of turn
- State: fixed
- Commit: ad5656e6

**Found by** an independent test of the clients, by a model. No release had it.

The Node.js middleware [saves a changed login before a stream](a-save-inside-end.md#streams). It did so from its own idea of that login, and out of turn.

| how it showed | cause | fix |
| --- | --- | --- |
| After `destroy` and `sendFile`, 10 users of 10 were still logged in | `destroy` deletes the property, accessor and all, so the dead data was saved. | Only data that the request still has is saved. |
| Another request's logout was undone, 3 of 3 | The application's own `save` went unnoticed, and was repeated. | Every `save` is noted. |
| Behind compression, a stream's first event never came | `write` waited for the save, and `flush` did not. | It waits in the same queue. |
| By reading: a `destroy` just after the first write | It could overtake the save. | The login's methods wait in that queue too. |

To drop the early save would break off every file that is sent after a change of a login which is kept in the cache, such as by a counter of views.

The tests are "a login that ... a stream is saved once at most, and in its turn". The cost is a few closures in each request that has a login; not measured.

# Callers with short deadlines never left a paused node

- About: short deadlines that never left a paused node
- State: fixed
- Commit: 58d5dbaa

**Found by** a second independent test of the clients, by a model: with `AsyncClient` and callers that cancel after 8 ms, all 200 reads of a pause timed out.

A connection began to count silence afresh whenever a call found nobody else waiting, although the server still owed answers to callers who had left. It now does so only if nothing is owed. Node.js had the same rule, which a very short `timeoutMs` could meet, and has the same fix.

`test_silence_adds_up_over_callers_who_leave` shows it. It costs nothing.

# Three leads that were no bugs

- About: a far `DEL`, a pipelined `WP.SET`, and a refusal's promise
- State: no bugs
- Commit: de70ec30

**A plain `DEL` that got `TIMEOUT`, with scopes.** Seeds 210003529, 210002556, 210003870, 310006904, 310007942, 310015340 and 310019068 show it at 51010681. All seven let an ID last for 100 ms, in place of 60 s. Each far `DEL` took two trips, of 150 to 200 ms in all. We followed the last one's messages: it committed 101.6 ms after its version. [A write that commits after its ID has lapsed](../recovery/a-write-as-its-id-lapses.md) is rightly refused, and a real one would have to take a minute. About one schedule with scopes in 2,500 failed for this. That refusal now has an identity of its own, and the oracle allows it only for a far call that has taken an ID's whole life. A final delete that gets it must then succeed in one of its key's regions. All 18 such seeds of 90,000 new schedules at 92192ddb pass with that.

Two more of those schedules failed, and still do. In seed 410450815, with scopes, a fill took the deadline of its twin, and the oracle [took its miss to have seen that one](../recovery/seeds-after-decisions.md#the-oracles-three), as in 77004545. Seed 410040944 is a needless `TRYAGAIN`, after a blackout that left one wall clock eight hours slow; it was not traced further.

**A pipelined `WP.SET` that overtakes a `WP.DO`.** It does so every time, in the key's home: `APPEND a` and then `WP.SET b` left `ba` in 40 of 40 tries. But the two have the same token, so they are concurrent, and the manual of 2ca5181a says that a `WP.` command is sure to see an earlier one only with that one's token. `ba` is one of their two orders.

**A plain decision that says that nothing was written.** This is from reading alone. A copy that has been proposed is always answered `Undecided`, which leaves it counted as out. Every refusal that promises no write requires that no copy is out, and a decision that is sent back remembers such a copy in `unsure`. We found no path round those.

# An export through a stalling node

- About: evicted keys left out, and silent HTTP ports
- State: fixed by [one-token-for-an-export](one-token-for-an-export.md)
- Commit: 6df116be

**Found by** an independent test of [exports beside evictions](an-export-beside-evictions.md), by a model. Both of these are open, with no fix built and no test. Their causes are from reading.

**Keys are left out.** One node had kept all of 18,000 keys, and was stopped for 100 ms in each 250. Five of 20 exports lacked 117 to 422, with no warning. Before that fix, each lacked about 7,500. Nothing keeps a scan on the replica of the node that was asked, so a hedge can take it to one that has evicted the keys.

**An export fails.** In a region of 48 nodes, a firewall dropped packets to every HTTP port but one. The export failed after 64 s. That is new since it asks each node how far it has caught up: it waits 1.5 s for each in turn.

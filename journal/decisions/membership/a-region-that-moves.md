# A region whose addresses all change

- About: a region whose addresses all change
- State: current
- Commit: f098890a

## The problem

Restarted with its disks at new addresses, a region served after 12.9 s, with its only seed 225 ms away. Most of that was deliberate. A voter that answers from a new address might still run at the old one, so the members waited 9 s without a leader before they bootstrapped a new quorum.

## What was changed

| change | what it saves |
| --- | --- |
| Each process writes its ID into its directory, and a voter's ID begins with that of its process. The next process there reports its predecessor, which proves that the voter has ended. | the 9 s |
| A node that has moved calls its seeds at once, beside the check of its name, and keeps calling. | a round of the search |
| A survey takes up contacts as they come, and does not wait for the old address of a node that has answered from a new one. | two timeouts of 1 s |
| A node that learns of a senior member from the seed calls it at once. | one round trip: the quorum formed after 0.97 s, not 1.16 |
| A control call follows its hello without waiting for the answer. | one round trip |
| A link to another region begins with the time, unasked. | one round trip: from 2.15 to 1.93 s |

The first three were measured only together. With all of them, six runs took 1.78 to 1.98 s on a saturated machine. What is left is seven round trips: three to meet through the seed, three to link to a region whose clock runs, and one to ask it whether the disks are current.

## Slack

At 1.76 to 1.89 s in 14 runs, the limit of 2 s had no room for a busy machine. A trace put the seed's answer at 0.75 s, the link at 1.46 s and the first write at 1.81 s. But the cached map already names the counterparts, and their addresses have not changed. So a node that has moved now connects to them and makes the TLS handshake at once, and says its hello when it has a map. That hides two of the seven round trips: 1.28 and 1.37 s. It claims nothing before the quorum has chosen, and an unused connection is closed after 2.5 s.

## What proves that a voter has ended

Serving from the cached map with the contacts' addresses, with no quorum, was dropped on paper: nothing would then choose between two processes with one name.

The first version took the file alone for proof. A review found two ways to forge it while the original was paused or out of reach: a copy of the directory, such as a restored backup, and a second process in the same directory, since only the journal was locked, and later. The control directory is now locked first, and the file names that directory's inode and time of birth. A snapshot of the whole volume still passes. It then takes the name at once, where any stranger may after the timeouts.

A node that comes back empty, or that ended again before it was a voter, still waits out the timeouts.

# Listings and atomic writes

- About: counts that missed a write, and listings of a failed one
- State: fixed
- Commit: ff8e80ed
- Test: `TestListingsAndAnAtomicWriteThatIsLeftOpen`, `TestARefusedTransactionLeavesNothingToSee`

Found by a reading of the code, and shown on real processes by an independent test of known bugs, by a model.

## How it showed

With one node of six slow, `DBSIZE` counted only some keys of acknowledged atomic writes, in about half of 50 tries. After an atomic write had failed, `SCAN` and `KEYS` listed its keys for a minute.

## The cause

A write is acknowledged once its commit record is stored, before its keys have their values. A replica cannot tell what a mark stands for. The count ignored marks, and the listing took each for a value. So a listing also kept a key that such a write had deleted.

## The fix

A replica says which listed keys have marks, and the entry server reads those.

| option for `DBSIZE` | verdict |
| --- | --- |
| acknowledge after the values are applied | Every atomic write pays a round, and one whose values cannot be applied in time is still missed. |
| read the marked keys too | Failed writes can leave a million marks, which would all have to be fetched and read. |
| wait for the commit records that are open as it begins | Chosen. They are few, and failed writes have none. |

## Tests

`TestListingsAndAnAtomicWriteThatIsLeftOpen` in the simulator, and `TestARefusedTransactionLeavesNothingToSee` in the fault suite.

## Cost

`DBSIZE` takes two rounds or more in place of one. After an entry server has died with a write open, it waits for a finisher, and answers `TRYAGAIN` after 2 s. A listing of a marked key is refused while the group of its commit record is down, as a read of it is.

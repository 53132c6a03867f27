# A missing row hid other keys' values

- About: recording an absence in the cache
- State: fixed
- Commit: 04a491e5

**Found by** an independent test of the first fix for [rows that are gone](rows-that-are-gone.md), by a model.

## How it showed

With no fault, a session looked up a coupon that had no row, and then read a cart through. It passed over the cart's `Set`, and its loader's value replaced that for everyone. And a page of 200 keys, half of them missing, loaded 92 of its 100 cached rows from the primary at every call.

## Cause

Each missing row set one of the token's 64 marks, and dated them all anew. Every key that shared a mark was then a miss. The story of a page had noticed, and was wrongly changed to go on in an unmarked session.

## Fix

The absence is recorded in the cache, under its own key. Leaving the marks' date alone would have been wrong, as a row that was filled after it may have been deleted since. Marks remain for a cache that cannot be told, so a user that may only read still loads more than it needs to. It can replace nothing.

## Test

The story "a row that the database lacked does not come back" has both cases, and the story of a page keeps one session again. The other entry gives the cost.

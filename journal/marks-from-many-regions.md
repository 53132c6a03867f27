# Marks from many regions

Found by a reading of the code, by a model. It was shown in a unit test, and not on real processes.

## How it showed

A history has room for 2,304 marks, and drops the lowest beyond that. If that is the mark of a committed write whose value has yet to be applied, readers see its other keys without this one.

## The cause

Each region took up to 1,152 marks of a key, so the room sufficed for only two regions that did not hear of each other.

## The fix

The room is divided among the regions that hold the shard. A larger history would not do: its length has 16 bits in the table and the journal.

## Tests

`TestNoMarkIsDroppedWhenRegionsMeet`.

## Cost

A key with failed writes slows down sooner in a large cluster: from 766 open marks with two regions, 510 with three, and 254 with six. A region that is added while two others are full and cut off from each other can still pass the bound.

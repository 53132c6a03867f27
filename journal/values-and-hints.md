# A Set is a value, and a SetRow is a hint

A write that raced a load was "disputed", and the next load replaced it. A session set 399 and then read 480, three times of three. More cases could not help, since a late old row and a new value are the same command. Now the caller says which it is. That costs one load for each `SetRow`, and a late `Set` of an old row stays.

A first trial told a hint by the key's list of revisions. That list is bounded and is forgotten, so the record now has an item of its own. Earlier releases' writes lack it, and are values.

A standby is offered only if a callback reports under 30 s of lag. Returning the lag with each row would have changed every loader's signature.

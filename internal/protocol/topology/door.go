package topology

// A machine's door makes calls, but is no member. It goes by an ID with this bit, which no map has.
const doorBit NodeID = 1 << 31

// Door returns an ID for a door in the same region.
func (id NodeID) Door() NodeID { return id | doorBit }

// IsDoor reports whether Door made the ID.
func (id NodeID) IsDoor() bool { return id&doorBit != 0 }

// Member undoes Door.
func (id NodeID) Member() NodeID { return id &^ doorBit }

package keyspace

import "testing"

func TestSlotsAreThoseOfRedisCluster(t *testing.T) {
	for key, want := range map[string]int{"": 0, "123456789": 0x31c3, "foo": 12182, "{foo}:bar": 12182, "a{foo}{b}": 12182, "somekey": 11058} {
		if got := Slot([]byte(key)); got != want {
			t.Errorf("%q is in slot %d, want %d", key, got, want)
		}
	}
}

func TestTheCRCIsAsBitByBit(t *testing.T) {
	var key []byte
	var want uint16
	for i := range 2000 {
		if got := crc16(key); got != uint64(want) {
			t.Fatalf("%x has the CRC %x, want %x", key, got, want)
		}
		key = append(key, byte(i*i*31+i>>3))
		want ^= uint16(key[i]) << 8
		for range 8 {
			want = want<<1 ^ want>>15*0x1021
		}
	}
}

func TestRangesAgreeWithShardOf(t *testing.T) {
	for _, shards := range []int{1, 12, 133, 256} {
		next := 0
		for s := range Shard(shards) {
			first, last := s.SlotRange(shards)
			if first != next || first*shards/Slots != int(s) || last*shards/Slots != int(s) {
				t.Fatalf("shard %d of %d has slots %d to %d", s, shards, first, last)
			}
			next = last + 1
		}
		if next != Slots {
			t.Errorf("%d shards end at slot %d", shards, next)
		}
	}
}

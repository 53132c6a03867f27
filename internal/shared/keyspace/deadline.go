package keyspace

// MaxDeadlineUnixMilli is the latest time at which a key can expire: the end of the year
// 29999. It takes in every TTL's end, and the year 9999 that programs use for never.
const MaxDeadlineUnixMilli = 884_541_340_799_999

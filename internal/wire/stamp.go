package wire

import "hash/crc32"

// MaxStampBytes bounds a sealed stamp, which takes about 600.
const MaxStampBytes = 1 << 10

// StampID is a Request's known_stamp for a sealed stamp, or for none. It is never 0.
func StampID(stamp []byte) uint32 { return crc32.ChecksumIEEE(stamp) | 1 }

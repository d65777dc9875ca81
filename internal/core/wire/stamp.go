package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
)

// MaxStampBytes bounds a sealed stamp, which takes about 600.
const MaxStampBytes = 1 << 10

// StampID is a Request's known_stamp for a sealed stamp, or for none. It is never 0.
func StampID(stamp []byte) uint32 { return crc32.ChecksumIEEE(stamp) | 1 }

// A branch keeps at most MaxReceipts, and shows at most MaxShownReceipts in a reply. Each has at most MaxReceiptBytes, with its name.
const MaxReceipts, MaxShownReceipts, MaxReceiptBytes = 1024, 16, 4 << 10

// ReceiptID stands for a receipt's text, whoever has sealed it.
func ReceiptID(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.LittleEndian.Uint64(sum[:])
}

// SuccessorReceipt names the receipt whose text is the certificate of an authority's successor. It needs no seal.
func SuccessorReceipt(authority string) string { return "successor/" + authority }

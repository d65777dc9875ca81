package workload

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
)

// keyBytes is the length of every synthetic key, such as
//
//	/video/7/winter-garden-sale/5be1c07d93a24f68-0c9e41b7a85d36f2e07b19c4d8a35f6.mp4
//
// After the section come a folder, three words, the scrambled item and a digest.
// About 25 of the 80 bytes cannot be compressed, much as in real URLs.
const keyBytes = 80

// sections gives each section's share of the keys, in twentieths.
var sections = []struct {
	path, extension string
	twentieths      int
}{
	{"/img/", ".webp", 10},
	{"/video/", ".mp4", 4},
	{"/static/", ".js", 3},
	{"/api/", ".json", 2},
	{"/docs/", ".pdf", 1},
}

var words = strings.Fields(`autumn basket black blue cart classic coffee daily deal denim fresh
	garden gift green home kids kitchen large linen local menu offer outdoor price promo red sale
	shoes small spring summer winter`)

const hexDigits = "0123456789abcdef"

// scramble × unscramble = 1 modulo 2^64.
const (
	scramble   = 0x9e3779b97f4a7c15
	unscramble = 0xf1de83e19937733d
)

func (s *synthetic) appendKey(b []byte, it Item) []byte {
	r := s.keySeed.fork(uint64(it))
	section := 0
	for n := r.intn(20); n >= sections[section].twentieths; section++ {
		n -= sections[section].twentieths
	}
	end := len(b) + keyBytes - len(sections[section].extension)
	choice := r.next()
	b = append(append(b, sections[section].path...), hexDigits[choice&15])
	for _, separator := range []byte("/--") {
		choice >>= 8
		b = append(append(b, separator), words[choice&31]...)
	}
	b = appendHex(append(b, '/'), (uint64(it)^uint64(s.keySeed))*scramble)
	for b = append(b, '-'); len(b) < end; {
		b = appendHex(b, r.next())
	}
	return append(b[:end], sections[section].extension...)
}

func appendHex(b []byte, x uint64) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], x)
	return hex.AppendEncode(b, raw[:])
}

func (s *synthetic) item(key string) (Item, bool) {
	digits, _, _ := strings.Cut(key[strings.LastIndexByte(key, '/')+1:], "-")
	x, err := strconv.ParseUint(digits, 16, 64)
	it := Item(x*unscramble ^ uint64(s.keySeed))
	return it, err == nil && string(s.appendKey(make([]byte, 0, 2*keyBytes), it)) == key
}

// prefixes returns the five sections (50% to 5% of the keys), and then
// their folders (3% to 0.3%).
func (*synthetic) prefixes() []string {
	var prefixes []string
	for _, section := range sections {
		prefixes = append(prefixes, section.path)
	}
	for _, section := range sections {
		for _, folder := range hexDigits {
			prefixes = append(prefixes, section.path+string(folder)+"/")
		}
	}
	return prefixes
}

package workload

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// keyBytes is the length of every synthetic key, such as
//
//	/video/7/winter/garden-sale_5be1c07d93a24f68-0c9e41b7a85d36f2e07b19c4d8a35f6.mp4
//
// After the directories come two words, the scrambled item and a digest.
// About 25 of the 80 bytes cannot be compressed, much as in real URLs.
const keyBytes = 80

// maxDepth is the most directories that fit in a key.
const maxDepth = 6

// A section is a top directory, with its share of the keys in twentieths.
type section struct {
	path, extension string
	twentieths      int
}

var sections = []section{
	{"/img/", ".webp", 10},
	{"/video/", ".mp4", 4},
	{"/static/", ".js", 3},
	{"/api/", ".json", 2},
	{"/docs/", ".pdf", 1},
}

// sparse is a section with at most 80 keys however large the fleet is, so that
// some questions match fewer than k.
var sparse = section{"/legal/", ".txt", 0}

func isSparse(it Item) bool {
	return (it.Pool() == chainWide || it.Pool() == firstPrivate) && it.Rank() < 4000 && it.Rank()%100 == 50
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

// A tree puts items in directories. A section has 16, named by a digit, and each
// deeper directory has 32, named by a word.
type tree struct {
	seed  stream
	depth int
	// digits and words list each subdirectory as often as its share of the keys.
	digits, words [1 << 12]uint8
}

func newTree(seed uint64, shape Shape) *tree {
	t := &tree{seed: newStream(seed, forKey, 0), depth: int(shape.Depth)}
	fill := func(table []uint8, n int) {
		z := newZipf(shape.Uneven, 0, 0)
		for i := range table {
			table[i] = uint8(z.rankAt(z.mass(n) * (float64(i) + .5) / float64(len(table))))
		}
	}
	fill(t.digits[:], len(hexDigits))
	fill(t.words[:], len(words))
	return t
}

// A stem is the part of a key that is not random digits.
type stem struct {
	// top is a place in tops, and below has a digit and then a word for each deeper directory, as digits in base 33 with none of them 0.
	top, below int
	// name is two words, in base 32.
	name int
}

// tops are all the sections. topOf lists the places of those but sparse as often as their twentieths.
var (
	tops  = append(slices.Clone(sections), sparse)
	topOf = func() (places [20]uint8) {
		all := places[:0]
		for i, s := range sections {
			all = append(all, slices.Repeat([]uint8{uint8(i)}, s.twentieths)...)
		}
		return places
	}()
)

const belowBase = 33

// stem also returns the stream from which the key's digest is drawn.
func (t *tree) stem(it Item) (s stem, r stream) {
	r = t.seed.fork(uint64(it))
	s.top = len(sections)
	if !isSparse(it) {
		s.top = int(topOf[r.intn(len(topOf))])
	}
	s.below = 1 + int(t.digits[r.intn(len(t.digits))])
	// One key in eight stays in each directory, beside the subdirectories.
	for depth, unit := 2, belowBase; depth < t.depth && r.intn(8) > 0; depth, unit = depth+1, unit*belowBase {
		s.below += unit * (1 + int(t.words[r.intn(len(t.words))]))
	}
	s.name = int(r.next()&31) << 5
	s.name |= int(r.next() & 31)
	return s, r
}

func appendName(b []byte, name int) []byte {
	return append(append(append(append(b, words[name>>5]...), '-'), words[name&31]...), '_')
}

func (t *tree) appendKey(b []byte, it Item) []byte {
	s, r := t.stem(it)
	top := &tops[s.top]
	end := len(b) + keyBytes - len(top.extension)
	b = append(append(b, top.path...), hexDigits[s.below%belowBase-1], '/')
	for rest := s.below / belowBase; rest > 0; rest /= belowBase {
		b = append(append(b, words[rest%belowBase-1]...), '/')
	}
	b = appendHex(appendName(b, s.name), (uint64(it)^uint64(t.seed))*scramble)
	for b = append(b, '-'); len(b) < end; {
		b = appendHex(b, r.next())
	}
	return append(b[:end], top.extension...)
}

// appendHex appends 16 digits. It makes eight at a time, since package hex would take most of a key's time.
func appendHex(b []byte, x uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, hexOf(x>>32)), hexOf(x&(1<<32-1)))
}

func hexOf(x uint64) uint64 {
	const ones = 0x0101010101010101
	x = (x<<16 | x) & 0x0000ffff0000ffff
	x = (x<<8 | x) & 0x00ff00ff00ff00ff
	x = (x<<4 | x) & (0x0f * ones)
	return x + '0'*ones + (x+6*ones)>>4&ones*('a'-'0'-10)
}

func (t *tree) item(key string) (Item, bool) {
	digits, _, _ := strings.Cut(key[strings.LastIndexByte(key, '_')+1:], "-")
	x, err := strconv.ParseUint(digits, 16, 64)
	it := Item(x*unscramble ^ uint64(t.seed))
	return it, err == nil && string(t.appendKey(make([]byte, 0, 2*keyBytes), it)) == key
}

// prefixes returns the directories up to three deep, by their share of the keys.
func (t *tree) prefixes() []string {
	share := func(table []uint8, i int) float64 {
		from, _ := slices.BinarySearch(table, uint8(i))
		to, _ := slices.BinarySearch(table, uint8(i+1))
		return float64(to-from) / float64(len(table))
	}
	widths := map[string]float64{}
	for _, top := range tops {
		widths[top.path] = max(float64(top.twentieths), 1e-12)
		for i, digit := range hexDigits {
			dir := top.path + string(digit) + "/"
			widths[dir] = widths[top.path] * share(t.digits[:], i)
			for j, word := range words {
				if t.depth > 2 && top != sparse {
					widths[dir+word+"/"] = widths[dir] * share(t.words[:], j) * 7 / 8
				}
			}
		}
	}
	return widestFirst(widths)
}

func widestFirst(widths map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(widths), func(a, b string) int {
		return cmp.Or(cmp.Compare(widths[b], widths[a]), cmp.Compare(a, b))
	})
}

package item

import "slices"

// MaxKeys is how many keys a Keys holds: one for each bit of a word.
const MaxKeys = 64

// Keys is a few keys as a file has them: each shares its start with the one before it, and the rest of it lies in
// a text. They are searched as they lie, since writing them out would take longer than the search.
type Keys struct {
	text  []byte
	n     int
	parts [MaxKeys]keyPart
	// key is the last of the first so many keys.
	key     []byte
	written int
}

// A keyPart says that a key has so many bytes of the one before it, and then the text from start to end.
type keyPart struct{ shared, start, end int32 }

func (p keyPart) len() int32 { return p.shared + p.end - p.start }

// Reset removes all keys. Those that are added next lie in a text, in rising places.
func (k *Keys) Reset(text []byte) { k.text, k.n, k.written = text, 0, 0 }

// Add appends a key. The key before it must have at least the bytes that it shares.
func (k *Keys) Add(shared, start, end int) {
	k.parts[k.n] = keyPart{int32(shared), int32(start), int32(end)}
	k.n++
}

// Key returns a key, which is valid until the next call. It is quickest for keys in rising order.
func (k *Keys) Key(i int) []byte {
	if i+1 < k.written {
		k.written = 0
	}
	to := k.parts[i].len()
	key := slices.Grow(k.key[:cap(k.key)], max(int(to)-cap(k.key), 0))[:to]
	for j := i; j >= k.written && to > 0; j-- {
		if p := &k.parts[j]; p.shared < to {
			copy(key[p.shared:to], k.text[p.start:])
			to = p.shared
		}
	}
	k.key, k.written = key, i+1
	return key
}

// Sharing returns a bit for a key, and for those after it that share so many of its bytes.
func (k *Keys) Sharing(i, bytes int) uint64 {
	end := i + 1
	for end < k.n && int(k.parts[end].shared) >= bytes {
		end++
	}
	return 1<<end - 1<<i
}

// hasAt reports whether a key has a text at a place, without writing the key out.
func (k *Keys) hasAt(i, start int, text string) bool {
	end := start + len(text)
	if end > int(k.parts[i].len()) {
		return false
	}
	for ; end > start; i-- {
		p := &k.parts[i]
		for shift := int(p.start - p.shared); end > max(start, int(p.shared)); end-- {
			if k.text[shift+end-1] != text[end-1-start] {
				return false
			}
		}
	}
	return true
}

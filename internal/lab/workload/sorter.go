package workload

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A Sorter answers a question about an item's key, mostly without making the key.
//
// Two keys are of one kind if they are in the same directory, and agree in which of some texts they start with,
// contain and end with. Prefixes, filters and groups treat such keys alike. So a Sorter has only the
// first key of each kind described, and remembers that. It is safe for concurrent use.
type Sorter[T any] struct {
	workload *Workload
	texts    []string
	describe func(key string) T

	// quick has the kind of each stem (with real counts, of each key), or is nil if stems do not settle the kind.
	// Names that contain the same texts share a class, and so a place in quick.
	quick           []atomic.Pointer[T]
	classOf         [1 << 10]uint16
	classes, belows int

	mu    sync.Mutex
	kinds map[string]*T
}

// mostQuick bounds a Sorter's table of stems.
const mostQuick = 1 << 22

// NewSorter returns a Sorter for some prefixes and other texts. The calls of describe do not overlap.
func NewSorter[T any](w *Workload, prefixes, texts []string, describe func(key string) T) *Sorter[T] {
	// The directory settles whether a key has a prefix that ends in a slash.
	prefixes = slices.DeleteFunc(slices.Clone(prefixes), func(p string) bool { return p == "" || strings.HasSuffix(p, "/") })
	texts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(prefixes, texts))))
	s := &Sorter[T]{workload: w, texts: texts, describe: describe, kinds: map[string]*T{}}
	if real, ok := w.source.(*recorded); ok {
		s.quick = make([]atomic.Pointer[T], len(real.keys))
		return s
	} else if slices.ContainsFunc(texts, mayCrossParts) {
		return s
	}
	classes := map[string]uint16{}
	for name := range s.classOf {
		marks := s.marks(string(appendName([]byte("/"), name)))
		if _, known := classes[marks]; !known {
			classes[marks] = uint16(len(classes))
		}
		s.classOf[name] = classes[marks]
	}
	s.classes, s.belows = len(classes), 1
	for range w.synthetic.depth - 1 {
		s.belows *= belowBase
	}
	if n := len(tops) * s.belows * s.classes; n <= mostQuick {
		s.quick = make([]atomic.Pointer[T], n)
	}
	return s
}

// mayCrossParts reports whether a text could match in a synthetic key other than within its directories, its name or its extension.
func mayCrossParts(text string) bool {
	return strings.Trim(text, hexDigits+"-") == "" || strings.Contains(text, "_") || strings.LastIndexByte(text, '.') > 0 ||
		strings.Contains(text, "/") && !strings.HasSuffix(text, "/")
}

// marks has a byte for each text, which says where in a key it is.
func (s *Sorter[T]) marks(key string) string {
	marks := make([]byte, len(s.texts))
	for i, text := range s.texts {
		for bit, has := range []bool{strings.Contains(key, text), strings.HasPrefix(key, text), strings.HasSuffix(key, text)} {
			if has {
				marks[i] |= 1 << bit
			}
		}
	}
	return string(marks)
}

// Of returns the description of an item's kind.
func (s *Sorter[T]) Of(it Item) *T {
	if s.quick == nil {
		return s.byKey(it)
	}
	at := it.Rank()
	if synthetic := s.workload.synthetic; synthetic != nil {
		stem, _ := synthetic.stem(it)
		at = (int(s.classOf[stem.name])*s.belows+stem.below)*len(tops) + stem.top
	}
	place := &s.quick[at]
	kind := place.Load()
	if kind == nil {
		kind = s.byKey(it)
		place.Store(kind)
	}
	return kind
}

func (s *Sorter[T]) byKey(it Item) *T {
	key := string(s.workload.AppendKey(make([]byte, 0, 2*keyBytes), it))
	name := s.marks(key) + key[:strings.LastIndexByte(key, '/')+1]
	s.mu.Lock()
	defer s.mu.Unlock()
	kind := s.kinds[name]
	if kind == nil {
		kind = new(s.describe(key))
		s.kinds[name] = kind
	}
	return kind
}

package report

import (
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// Reports and listings are written out so that a coordinator that restarts can still
// bound a branch that is away. Each keeps its source, but not when it was asked for: a clock may
// be set back, and what is read must never pass for new. The caller checks what it reads for damage.

// ArchivedCeilings is how many ceilings a report keeps in an archive.
const ArchivedCeilings = 512

const keysAtOnce = 1 << 10

var errArchive = errors.New("its parts do not fit together")

// An archivedNames is followed by each report on its own, since gob holds a whole value in memory.
type archivedNames struct {
	// Names has each set of names that some of the reports share.
	Names   [][]item.ID
	Reports int
	// Rough has each proof.Rough that some of them share.
	Rough [][]bool
}

type archivedReport struct {
	Source             proof.Source
	Total              float64
	Index, Names, Bits int
	Values             raw
	Cover              archivedCover
	Sampled            bool
	// A report with rough values has them here and not in Values, so that no reader can take them for exact. Rough is its index in the head.
	RoughValues raw
	Rough       int
}

type archivedCover struct {
	Threshold uint64
	Ceilings  raw
	Cells     proof.Cells
}

// Lists of numbers are raw: as their little-endian bytes, which gob only has to copy.
type raw = []byte

func fromRaw[N number](data raw) []N { return appendRaw([]N{}, data) }

func appendRaw[N number](list []N, data raw) []N {
	had, n := len(list), len(data)/int(unsafe.Sizeof(N(0)))
	list = slices.Grow(list, n)[:had+n]
	if isLittleEndian {
		copy(littleEndian(list[had:]), data)
	} else {
		_, _ = binary.Decode(data, binary.LittleEndian, list[had:]) // there are enough bytes
	}
	return list
}

func undated(s proof.Source) proof.Source {
	s.Asked = time.Time{}
	return s
}

// WriteReports writes some reports. Any may be nil.
func WriteReports(to *gob.Encoder, reports []*Report) error {
	head, places, roughs := archivedNames{}, map[*proof.Names]int{}, map[*proof.Rough]int{}
	for _, r := range reports {
		if r == nil {
			continue
		}
		if _, known := places[r.Names]; !known {
			places[r.Names], head.Names = len(head.Names), append(head.Names, r.Names.IDs())
		}
		if _, known := roughs[r.Rough]; !known && r.Rough != nil {
			roughs[r.Rough], head.Rough = len(head.Rough), append(head.Rough, r.Rough.ByPlace)
		}
		head.Reports++
	}
	err := to.Encode(head)
	var a archivedReport
	var ceilings []proof.Ceiling
	for i, r := range reports {
		if err != nil || r == nil {
			continue
		}
		threshold := r.Threshold
		ceilings = r.Ceilings.AppendTo(ceilings[:0])
		if len(ceilings) > ArchivedCeilings {
			var raised item.Level
			ceilings, raised = keepHighest(ceilings, ArchivedCeilings, item.LevelOf(threshold))
			threshold = raised.Ceiling()
		}
		a = archivedReport{undated(r.Source), r.Total, i, places[r.Names], r.Bits, r.Values.Packed(), archivedCover{threshold, littleEndian(ceilings), r.Cells}, r.Sampled, nil, roughs[r.Rough]}
		if r.Rough != nil {
			a.Values, a.RoughValues = nil, a.Values
		}
		err = to.Encode(&a)
	}
	return err
}

// ReadReports reads what WriteReports wrote, by index. The reports bound their branches, but are no bases.
func ReadReports(from *gob.Decoder) (map[int]*Report, error) {
	var head archivedNames
	if err := from.Decode(&head); err != nil {
		return nil, err
	}
	names := make([]*proof.Names, len(head.Names))
	for i, ids := range head.Names {
		names[i] = proof.NewNames(ids)
	}
	roughs := make([]proof.Rough, len(head.Rough))
	for i, byPlace := range head.Rough {
		roughs[i].ByPlace = byPlace
	}
	reports, owned := map[int]*Report{}, make([]bool, len(names))
	for range head.Reports {
		var r archivedReport
		if err := from.Decode(&r); err != nil {
			return nil, err
		}
		if r.Names >= len(names) {
			return nil, errArchive
		}
		var rough *proof.Rough
		if r.RoughValues != nil {
			if r.Rough >= len(roughs) || len(roughs[r.Rough].ByPlace) != names[r.Names].Len() {
				return nil, errArchive
			}
			r.Values, rough = r.RoughValues, &roughs[r.Rough]
		}
		values, whole := proof.PackedValues(names[r.Names].Len(), r.Values)
		if !whole {
			return nil, errArchive
		}
		reports[r.Index] = &Report{Total: r.Total, Sampled: r.Sampled, ownsNames: !owned[r.Names], Bounds: proof.Bounds{
			Source: r.Source, Names: names[r.Names], Values: values, Rough: rough, Bits: r.Bits,
			Cover: proof.Cover{Threshold: r.Cover.Threshold, Ceilings: proof.PackCeilings(fromRaw[proof.Ceiling](r.Cover.Ceilings)), Cells: r.Cover.Cells},
		}}
		owned[r.Names] = true
	}
	return reports, nil
}

// An archivedDictionary is likewise followed by its keys, keysAtOnce at a time, and each of its listings.
type archivedDictionary struct {
	Keys        int
	Directories []item.Directories
	Listings    int
}

// An archivedListing has, in place of its outline's directories, their index among the dictionary's.
type archivedListing struct {
	Index, Directories      int
	Source                  proof.Source
	Total                   float64
	Rest                    uint64
	Histogram               item.Histogram
	Items, Values, Ceilings raw
	Outline                 proof.Outline
}

// WriteListings writes a dictionary, and those of some listings that are in it. Any may be nil.
func WriteListings(to *gob.Encoder, d *Dictionary, listings []*Listing) error {
	head, places := archivedDictionary{Keys: d.Len()}, map[*string]int{}
	var all []archivedListing
	for i, l := range listings {
		if l == nil || l.dictionary != d {
			continue
		}
		outline, dirs := *l.outline, l.outline.Directories
		if _, known := places[&dirs[0]]; !known {
			places[&dirs[0]], head.Directories = len(head.Directories), append(head.Directories, dirs)
		}
		outline.Directories, outline.Ceilings = nil, nil
		all = append(all, archivedListing{
			i, places[&dirs[0]], undated(l.source), l.Total, l.Rest, *l.Histogram,
			littleEndian(l.items), littleEndian(l.values), littleEndian(l.outline.Ceilings), outline,
		})
	}
	head.Listings = len(all)
	err := to.Encode(head)
	for keys := range slices.Chunk(d.Keys(), keysAtOnce) {
		err = cmp.Or(err, to.Encode(keys))
	}
	for i := 0; err == nil && i < len(all); i++ {
		err = to.Encode(&all[i])
	}
	return err
}

// ReadListings reads what WriteListings wrote, by index.
func ReadListings(from *gob.Decoder, secret item.Secret) (*Dictionary, map[int]*Listing, error) {
	var head archivedDictionary
	if err := from.Decode(&head); err != nil {
		return nil, nil, err
	}
	var keys []string
	for len(keys) < head.Keys {
		var more []string
		if err := from.Decode(&more); err != nil {
			return nil, nil, err
		}
		keys = append(keys, more...)
	}
	d, listings := NewDictionary(secret, keys), map[int]*Listing{}
	for range head.Listings {
		var a archivedListing
		if err := from.Decode(&a); err != nil {
			return nil, nil, err
		}
		items, values := fromRaw[int32](a.Items), fromRaw[uint64](a.Values)
		if n := len(items); n != len(values) || n > 0 && int(items[n-1]) >= d.Len() ||
			a.Directories >= len(head.Directories) || len(a.Outline.Ends) != len(head.Directories[a.Directories]) {
			return nil, nil, errArchive
		}
		a.Outline.Directories, a.Outline.Ceilings = head.Directories[a.Directories], fromRaw[proof.Ceiling](a.Ceilings)
		listings[a.Index] = &Listing{a.Total, a.Rest, &a.Histogram, a.Source, d, items, values, &a.Outline}
	}
	return d, listings, nil
}

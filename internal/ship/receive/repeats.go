package receive

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
)

// A sender that gets no reply sends its lines again, in the same request or in others. Honest lines
// can be alike too. So a repeat never counts, and is a gap unless its sender has told it from all
// other lines: by an Idempotency-Key, or by each record's offset in its file.

const (
	// The sums of this many of the last requests are remembered, and of this many records that have one.
	// The former outlast a backlog that a sender delivers before its retry.
	keptRequests, keptRecords = 1 << 16, 3 * MostRecords
	sumBytes                  = 16
	// One record in sampleEvery is remembered for longer, to notice a sender that reads a whole log again.
	sampleEvery, keptSamples = 1 << 9, 1 << 18
)

// A Position says how many sums have been stored. The shipper commits it with their lines.
type Position struct {
	Requests uint64 `json:"requests,omitzero"`
	Records  uint64 `json:"records,omitzero"`
	Samples  uint64 `json:"samples,omitzero"`
	// Checks has the checksum of the remembered sums of each of the three. An earlier release left zeros.
	Checks [3]uint64 `json:"checks,omitzero"`
}

// A WriteAt writes to a file, which it may create, and syncs it.
type WriteAt func(path string, data []byte, offset int64) error

// A ring keeps the last sums in a file. It has spare places for one commit, so that sums which were
// written but never committed take the place only of forgotten ones.
type ring struct {
	path        string
	kept, spare uint64
	places      []xxh3.Uint128 // as in the file
	has         map[xxh3.Uint128]bool
	halves      map[uint64]int32 // how many of those have each high half
	// check adds up the hashes of the remembered sums.
	check uint64
}

// load takes the last sums of so many, and reports whether the file had them all, undamaged.
func (r *ring) load(count, check uint64) (isWhole bool, _ error) {
	data, err := os.ReadFile(r.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	r.places, r.has = make([]xxh3.Uint128, r.kept+r.spare), map[xxh3.Uint128]bool{}
	r.halves = map[uint64]int32{}
	for n := count - min(count, r.kept); n < count; n++ {
		place := r.placeOf(n)
		if at := int(place) * sumBytes; at+sumBytes <= len(data) {
			r.places[place] = xxh3.Uint128{Hi: binary.BigEndian.Uint64(data[at:]), Lo: binary.BigEndian.Uint64(data[at+8:])}
		}
		r.add(r.places[place])
	}
	return !r.has[xxh3.Uint128{}] && (check == 0 || check == r.check), nil
}

func (r *ring) add(sum xxh3.Uint128) {
	r.has[sum] = true
	r.halves[sum.Hi]++
	r.check += hashOf(sum)
}

func hashOf(sum xxh3.Uint128) uint64 {
	text := sum.Bytes()
	return xxh3.Hash(text[:])
}

func (r *ring) remove(sum xxh3.Uint128) {
	delete(r.has, sum)
	r.check -= hashOf(sum)
	r.halves[sum.Hi]--
	if r.halves[sum.Hi] <= 0 {
		delete(r.halves, sum.Hi)
	}
}

func (r *ring) placeOf(n uint64) uint64 { return n % uint64(len(r.places)) }

// store writes sums after so many.
func (r *ring) store(count uint64, sums []xxh3.Uint128, write WriteAt) error {
	for len(sums) > 0 {
		place := r.placeOf(count)
		n := min(len(sums), len(r.places)-int(place))
		data := make([]byte, 0, n*sumBytes)
		for _, sum := range sums[:n] {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, sum.Hi), sum.Lo)
		}
		if err := write(r.path, data, int64(place)*sumBytes); err != nil {
			return err
		}
		count, sums = count+uint64(n), sums[n:]
	}
	return nil
}

// advance forgets one sum for each that was stored after so many, and returns their new number.
func (r *ring) advance(count uint64, sums []xxh3.Uint128) uint64 {
	for _, sum := range sums {
		if count >= r.kept {
			r.remove(r.places[r.placeOf(count-r.kept)])
		}
		r.places[r.placeOf(count)], count = sum, count+1
	}
	return count
}

// isNew reports whether a sum is unknown, and then adds it to the known ones and to a list.
func (r *ring) isNew(sum xxh3.Uint128, added *[]xxh3.Uint128) bool {
	if r.has[sum] {
		return false
	}
	r.add(sum)
	*added = append(*added, sum)
	return true
}

func (r *ring) forget(sums []xxh3.Uint128) {
	for _, sum := range sums {
		r.remove(sum)
	}
}

// A Memory knows the recent requests and records by their sums.
type Memory struct {
	requests, records, samples ring
	write                      WriteAt
}

// OpenMemory reads the sums in a folder up to a position, and reports whether none was lost. Otherwise the Memory must not be used.
func OpenMemory(dir string, at Position, write WriteAt) (_ *Memory, isWhole bool, _ error) {
	m := &Memory{
		requests: ring{path: filepath.Join(dir, "requests.sums"), kept: keptRequests, spare: mostAtOnce},
		records:  ring{path: filepath.Join(dir, "records.sums"), kept: keptRecords, spare: MostRecords},
		samples:  ring{path: filepath.Join(dir, "samples.sums"), kept: keptSamples, spare: 4 * MostRecords / sampleEvery}, write: write,
	}
	hasRequests, err1 := m.requests.load(at.Requests, at.Checks[0])
	hasRecords, err2 := m.records.load(at.Records, at.Checks[1])
	hasSamples, err3 := m.samples.load(at.Samples, at.Checks[2])
	return m, hasRequests && hasRecords && hasSamples, errors.Join(err1, err2, err3)
}

// Sorted has the lines of some requests, each with its newline.
type Sorted struct {
	New []byte
	// Placed has come before with the same offset, and Alike in the same body. The lines of a request with the same key are in neither.
	Placed, Alike []byte
	// Clashing has those of New that have the offset and the second of a different line (see sumAt). Alike ones near them pass for repeats.
	Clashing []byte
	Repeats  int
	// HasForgotten means that New has a record which came long ago, and so probably others.
	HasForgotten bool
	// Past is what Sort was given, with any lines that it has passed over. IsRereading says that there are some.
	Past        Past
	IsRereading bool

	ofRequests, ofRecords, ofSamples []xxh3.Uint128
	pieces                           pieces
	samplesBefore                    uint64
}

// A TimeOf returns the time at which a line counts, or the zero time.
type TimeOf func(line []byte) time.Time

// sumOf returns the sum by which a record is remembered. A time that the parser does not take for the
// line's is the collector's, and is left out. An earlier release remembered the record by its Sum.
func (m *Memory) sumOf(r Record, timeOf TimeOf) xxh3.Uint128 {
	if r.Unstamped == (xxh3.Uint128{}) || m.records.has[r.Sum] {
		return r.Sum
	}
	at, rest := timeOf(r.Line), r.Unstamped.Bytes()
	if at.IsZero() {
		return r.Sum
	}
	return xxh3.Hash128Seed(rest[:], uint64(at.UnixNano()))
}

// Sort parts the new lines of what Inbox.Take has returned from the others, and writes their sums after a
// position. Call Keep or Forget next. After an error nothing has changed.
func (m *Memory) Sort(requests []*Request, at Position, past Past, timeOf TimeOf) (s Sorted, _ error) {
	s.samplesBefore = at.Samples
	rereader := m.newRereader(at, past, timeOf, &s.pieces)
	for _, request := range requests {
		isNew := len(request.Records) > 0 && m.requests.isNew(request.Sum, &s.ofRequests)
		for i, r := range request.Records {
			request.Records[i].Sum = m.sumOf(r, timeOf)
		}
		isOld := rereader.find(request.Records, !isNew)
		for i, r := range request.Records {
			if isOld[i] {
				s.Repeats, s.IsRereading = s.Repeats+1, true
				continue
			}
			hasSum, lines := r.Sum != xxh3.Uint128{}, &s.New
			if !isNew || hasSum && !m.records.isNew(r.Sum, &s.ofRecords) {
				s.Repeats++
				switch {
				case !isNew && request.HasKey:
					continue
				case hasSum:
					lines = &s.Placed
				default:
					lines = &s.Alike
				}
			} else if hasSum && isSample(r.Sum) && len(s.ofSamples) < int(m.samples.spare) && !m.samples.isNew(r.Sum, &s.ofSamples) {
				s.HasForgotten = true
			}
			if lines == &s.New && hasSum && m.records.halves[r.Sum.Hi] > 1 {
				s.Clashing = append(append(s.Clashing, r.Line...), '\n')
			}
			if lines == &s.New {
				s.pieces.add(r)
			}
			*lines = append(append(*lines, r.Line...), '\n')
		}
	}
	s.Past = rereader.Past
	if err := errors.Join(m.requests.store(at.Requests, s.ofRequests, m.write), m.records.store(at.Records, s.ofRecords, m.write),
		m.samples.store(at.Samples, s.ofSamples, m.write)); err != nil {
		m.Forget(s)
		return Sorted{}, err
	}
	return s, nil
}

// Keep advances a position past the sorted requests. It must be committed before the next Sort.
func (m *Memory) Keep(s Sorted, at *Position) {
	at.Requests, at.Records = m.requests.advance(at.Requests, s.ofRequests), m.records.advance(at.Records, s.ofRecords)
	at.Samples = m.samples.advance(at.Samples, s.ofSamples)
	at.Checks = [3]uint64{m.requests.check, m.records.check, m.samples.check}
}

// Forget is for sorted requests that are turned away, so that their retries are new.
func (m *Memory) Forget(s Sorted) {
	m.requests.forget(s.ofRequests)
	m.records.forget(s.ofRecords)
	m.samples.forget(s.ofSamples)
}

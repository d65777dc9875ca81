package varnish

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The layout of Varnish's shared log on a 64-bit machine. Places in the file are in bytes, and
// those in the ring in words of four.
const (
	ringFolder = "_.vsm_child"
	ringPrefix = "_.Log."

	segmentSizeAt = 8
	segmentNowAt  = 16 // counts from -segments
	firstWordsAt  = 24 // of each segment's first record, or -1
	wordsAt       = firstWordsAt + 8*segments
	segments      = 8
	// safeLag is how many segments a reader may be behind, by the rule of Varnish's own tools.
	safeLag = segments - 3

	endWord  = 0xfe454545 // nothing has been written here yet
	wrapWord = 0xfe575757 // the next record is at the ring's start

	tagBatch = 255
)

// A ring is the log of one run of Varnish's worker. It stays readable after Varnish has deleted it.
//
// A place counts words from the run's start, so it names a record for good.
type ring struct {
	dialect
	path, name  string
	memory      []byte
	segmentSize int64
	params      params
}

var errUnknownLayout = errors.New("this build does not know the layout of this Varnish's log")

// openRing returns the ring in a working folder, or nil if there is none yet.
func openRing(workdir string) (*ring, error) {
	files, err := os.ReadDir(filepath.Join(workdir, ringFolder))
	var r *ring
	for _, file := range files {
		if name, ok := strings.CutPrefix(file.Name(), ringPrefix); ok {
			r, err = mapRing(workdir, name)
			break
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return r, err
}

func mapRing(workdir, name string) (*ring, error) {
	file, size, err := openShared(workdir, filepath.Join(ringFolder, ringPrefix+name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if size <= wordsAt {
		return nil, nil
	}
	path := filepath.Join(workdir, ringFolder, ringPrefix+name)
	r := &ring{path: path, name: name}
	r.memory, err = syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	if r.load(0) == 0 || r.load(4) == 0 { // Varnish writes the marker last
		return nil, r.close()
	}
	r.dialect, r.segmentSize = dialects[string(r.memory[:8])], int64(r.load(segmentSizeAt))
	if r.headSize == 0 || r.segmentSize == 0 || wordsAt+4*r.size() > size {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, errUnknownLayout), r.close())
	}
	r.learnRelease()
	if err := r.learnTags(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	r.params = mapParams(r.workdir())
	return r, nil
}

func (r *ring) close() error { return errors.Join(syscall.Munmap(r.memory), r.params.close()) }

func (r *ring) size() int64 { return segments * r.segmentSize }

// load reads a word that Varnish may be writing. What it wrote before that word is then visible.
func (r *ring) load(at int64) uint32 {
	return atomic.LoadUint32((*uint32)(unsafe.Pointer(&r.memory[at])))
}

// deleted reports whether the run has ended, and Varnish has cleared it away.
func (r *ring) deleted() bool {
	_, err := os.Stat(r.path)
	return errors.Is(err, fs.ErrNotExist)
}

func (r *ring) workdir() string { return filepath.Dir(filepath.Dir(r.path)) }

// newestSegment counts the segments that Varnish has filled.
func (r *ring) newestSegment() int64 {
	if int32(r.load(firstWordsAt+8)) < 0 {
		return 0
	}
	return int64(r.load(segmentNowAt) + segments)
}

// has reports whether Varnish is not yet close to overwriting a place.
func (r *ring) has(place int64) bool { return r.newestSegment()-place/r.segmentSize <= safeLag }

// oldest returns the first place that the ring has.
func (r *ring) oldest() int64 { return r.startOf(max(r.newestSegment()-safeLag, 0)) }

// startOf returns the place of a segment's first record.
func (r *ring) startOf(segment int64) int64 {
	return segment/segments*r.size() + int64(r.load(firstWordsAt+8*(segment%segments)))
}

var errOverrun = errors.New("the ring has been overwritten")

// next returns the place after the entry at a place, which is the same at the ring's end. It appends
// to buffer a batch's records, or a lone record. Requests and fetches log only in batches.
func (r *ring) next(place int64, buffer []byte) (entry []byte, isBatch bool, after int64, err error) {
	offset := place % r.size()
	at := wordsAt + 4*offset
	switch first := r.load(at); first {
	case endWord:
		after = place
	case wrapWord:
		after = place - offset + r.size()
	default:
		body, length := at+int64(r.headSize), int64(first&0xffff)
		end := wordsAt + 4*r.size()
		if first>>24 == tagBatch && body <= end {
			length = int64(binary.NativeEndian.Uint32(r.memory[at+4:]))
		}
		if body+length > end || first == 0 {
			err = fmt.Errorf("%s is damaged at byte %d", r.path, at)
		} else if first>>24 == tagBatch {
			buffer, isBatch = append(buffer, r.memory[body:body+length]...), true
		} else {
			buffer = append(buffer, r.memory[at:body+length]...)
		}
		after = place + (int64(r.headSize)+length+3)/4
	}
	// Only a check after the copy shows that the copy is sound.
	if !r.has(place) {
		err = errOverrun
	}
	return buffer, isBatch, after, err
}

// walk visits each batch from a place on, with the place after it, until visit says stop or the ring ends.
// It returns the place that it has reached. It is many times faster than a cursor.
func (r *ring) walk(place int64, visit func(batch []byte, after int64) (stop bool, _ error)) (int64, error) {
	for buffer, stop := []byte(nil), false; !stop; {
		place = max(place, r.oldest())
		entry, isBatch, after, err := r.next(place, buffer[:0])
		if errors.Is(err, errOverrun) {
			continue
		} else if err == nil && isBatch {
			stop, err = visit(entry, after)
		}
		if err != nil || after == place {
			return place, err
		}
		place, buffer = after, entry
	}
	return place, nil
}

// endFrom returns the last place that can be reached from another.
func (r *ring) endFrom(place int64) int64 {
	end, _ := r.walk(place, func([]byte, int64) (bool, error) { return false, nil }) // a cursor reports any damage there
	return end
}

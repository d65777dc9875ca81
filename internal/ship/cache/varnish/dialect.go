package varnish

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os/exec"
	"slices"
	"strings"
)

// A dialect is what differs between versions of Varnish.
type dialect struct {
	// headSize is the size of a record's tag, length and transaction id.
	headSize int
	// version is among the bits of each record's first word.
	version uint32
	// fileStart begins a file of records.
	fileStart string
	// These are the tags of a transaction's first and last record.
	tagBegin, tagEnd uint32
	// These are the tags of the records that amend reads.
	tagDebug, tagAccounts, tagLink, tagLog, tagTime, tagPiped, tagURL, tagHeader, tagTTL uint32
	tagStart, tagCall, tagStatus, tagHitMiss, tagHitPass, tagBackend                     uint32
	// needs has the ways in which a record of each tag may start, if it is to be kept. See needed.go.
	needs map[uint32][]string
	// countsQueued says that a request's account has what was queued for the client, and not what was sent.
	countsQueued bool
	// debugsSessions says that each session has Debug records, unless those are masked.
	debugsSessions bool
}

// dialects has one for each marker that a ring may start with.
var dialects = map[string]dialect{
	"VSLHEAD1": {headSize: 8, fileStart: "VSL\x00"},
	"VSLHEAD2": {headSize: 12, version: 1 << 16, fileStart: "VSL2"},
}

// learnRelease takes a release that it cannot read for a recent one.
func (d *dialect) learnRelease() {
	shown, _ := exec.Command("varnishlog", "-V").CombinedOutput() // learnTags reports a failure to run it
	major, minor := math.MaxInt8, 0
	_, release, _ := strings.Cut(string(shown), "(varnish-")
	_, _ = fmt.Sscanf(strings.TrimPrefix(release, "plus-"), "%d.%d", &major, &minor)
	d.countsQueued, d.debugsSessions = 100*major+minor >= 606, 100*major+minor >= 701
}

// learnTags asks varnishlog, since releases renumber their tags. It is given a record with each
// tag, whose id is that tag too, and shows those that have the names.
func (d *dialect) learnTags() error {
	file := []byte(d.fileStart)
	for tag := uint32(1); tag < endWord>>24; tag++ {
		record := make([]byte, d.headSize+4)
		binary.NativeEndian.PutUint32(record, tag<<24|d.version|1)
		binary.NativeEndian.PutUint32(record[4:], tag)
		file = append(file, record...)
	}
	names := slices.Sorted(maps.Keys(neededRecords))
	shown, err := runTool(toolPatience, file, "varnishlog", "-r", "-", "-g", "raw", "-i", strings.Join(names, ","))
	if err != nil {
		return fmt.Errorf("asking varnishlog for its tags: %w", err)
	}
	tags := map[string]uint32{}
	d.needs = map[uint32][]string{}
	for line := range strings.Lines(string(shown)) {
		var tag uint32
		var name string
		if _, err := fmt.Sscan(line, &tag, &name); err == nil {
			tags[name], d.needs[tag] = tag, neededRecords[name]
		}
	}
	if len(tags) != len(names) {
		return fmt.Errorf("varnishlog shows only the tags %v of %v", tags, names)
	}
	for name, tag := range map[string]*uint32{
		"Begin": &d.tagBegin, "End": &d.tagEnd, "Debug": &d.tagDebug, "ReqAcct": &d.tagAccounts,
		"Link": &d.tagLink, "VCL_Log": &d.tagLog, "Timestamp": &d.tagTime, "PipeAcct": &d.tagPiped,
		"ReqURL": &d.tagURL, "ReqHeader": &d.tagHeader, "TTL": &d.tagTTL, "ReqStart": &d.tagStart, "VCL_call": &d.tagCall,
		"RespStatus": &d.tagStatus, "HitMiss": &d.tagHitMiss, "HitPass": &d.tagHitPass, "BackendOpen": &d.tagBackend,
	} {
		*tag = tags[name]
	}
	return nil
}

// describe returns which transaction a batch is of, and whether it has its first and last record.
func (d dialect) describe(batch []byte) (id uint64, begins, ends bool, _ error) {
	for len(batch) > 0 {
		tag, size := d.firstRecord(batch)
		if size > len(batch) {
			return 0, false, false, fmt.Errorf("a record of %d bytes overruns its batch", size)
		}
		id = d.idOf(batch)
		begins, ends = begins || tag == d.tagBegin, ends || tag == d.tagEnd
		batch = batch[size:]
	}
	return id, begins, ends, nil
}

// idOf returns a record's transaction, without the top two bits that tell a request from a fetch.
func (d dialect) idOf(record []byte) uint64 {
	if d.headSize == 8 {
		return uint64(binary.NativeEndian.Uint32(record[4:]) << 2 >> 2)
	}
	return binary.NativeEndian.Uint64(record[4:]) << 2 >> 2
}

// firstRecord returns the tag and the padded size of the record that a batch starts with.
func (d dialect) firstRecord(batch []byte) (tag uint32, size int) {
	var first uint32
	if len(batch) >= d.headSize {
		first = binary.NativeEndian.Uint32(batch)
	}
	return first >> 24, d.headSize + (int(first&0xffff)+3)&^3
}

// record returns a new record of the same transaction as another.
func (d dialect) record(other []byte, tag uint32, text string) []byte {
	length := len(text) + 1 // with its zero
	record := make([]byte, d.headSize+(length+3)&^3)
	copy(record, other[:d.headSize])
	copy(record[d.headSize:], text)
	binary.NativeEndian.PutUint32(record, tag<<24|d.version|uint32(length))
	return record
}

// requestHead returns the head of a record of the request with the id 1.
func (d dialect) requestHead() []byte {
	if d.headSize == 8 {
		return binary.NativeEndian.AppendUint32(make([]byte, 4), 1<<30|1)
	}
	return binary.NativeEndian.AppendUint64(make([]byte, 4), 1<<62|1)
}

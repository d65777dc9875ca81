package ship

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/receive"
	"github.com/fernway/treetop/internal/ship/spool"
)

const outboxVersion = 5

// stateFiles each hold the whole state. They are overwritten in this order, so the first that is
// whole is never older than a commit that has returned. One torn write or flipped bit costs nothing.
var stateFiles = []string{"state.1", "state.2"}

// A state is all that the outbox has besides its batches. Its maps and slices are never changed in place.
//
// Each stored batch has an index, which never repeats. The producer calls it Index - Base.
// Base < Offered ≤ Last.
type state struct {
	// Converted is the digest of an old outbox that has yet to be deleted. Any other in the folder may be newer than this state.
	Converted string `json:"converted,omitzero"`
	Version   int    `json:"version"`
	// Sender tells this log's reports from those of another that is given the same name.
	Sender string `json:"sender"`
	// Server is the URL of the branch at the shipper's last start.
	Server string `json:"server,omitzero"`
	// NeedsApart is for the branch: see client.LogSource. Only an earlier release's outbox lacks it.
	NeedsApart bool `json:"needs_apart,omitzero"`
	sending
	// Last is the newest batch. Segment names its segment, of which SegmentBytes are committed.
	Last         uint64 `json:"last"`
	Segment      uint64 `json:"segment"`
	SegmentBytes int64  `json:"segment_bytes"`
	// Latest is the latest Unix time of a line in any batch so far.
	Latest int64 `json:"latest"`
	// LastFollowed is the newest batch that may be of a followed log.
	LastFollowed uint64 `json:"last_followed,omitzero"`
	// These two span the batches that may have counts by client or agent, or are 0.
	FirstPersonal uint64 `json:"first_personal,omitzero"`
	LastPersonal  uint64 `json:"last_personal,omitzero"`
	// LastDoubted is the newest batch that has doubted lines, or settles them. The oldest that were unsent then are from the Unix time DoubtedSince.
	LastDoubted  uint64 `json:"last_doubted,omitzero"`
	DoubtedSince int64  `json:"doubted_since,omitzero"`
	// Position is where the lines of those batches end.
	Position position `json:"position"`
}

// sending is the sender's part of the state.
type sending struct {
	// Branch names the branch whose requests the batches hold. It is empty until a branch has given its name.
	Branch   string `json:"branch,omitzero"`
	Producer string `json:"producer"`
	Base     uint64 `json:"base"`
	// FormerNames are those that the outbox had before it sent anything. The branch may await its log under them.
	FormerNames []string `json:"former_names,omitzero"`
	// Offered is the newest batch that may have been sent. All before it have been acknowledged.
	Offered uint64 `json:"offered"`
	// Others has the last batch of each other producer of this name, as the branch had them when
	// this one began. None of their lines are in this one's batches. It is nil until the branch has
	// been reached.
	Others map[string]uint64 `json:"others"`
	// CountedBefore is the Unix time of the branch's newest counts at that moment.
	CountedBefore int64 `json:"counted_before,omitzero"`
	// TookOver is the Unix time at which this producer began beside those, or 0. The next two are
	// the dates of their lines.
	TookOver      int64   `json:"took_over,omitzero"`
	OthersLatest  int64   `json:"others_latest,omitzero"`
	OthersSkipped skipped `json:"others_skipped,omitzero"`
	// GapSince is the Unix time at which the gap of that takeover starts, or 0.
	GapSince int64 `json:"gap_since,omitzero"`
	// Counters says which counters the branch had when each batch was first sent, oldest first.
	Counters []countersFrom `json:"counters,omitzero"`
	// Bridged means that the time between an import and Position.Began has been reported (imported.go).
	Bridged bool `json:"bridged,omitzero"`
	// BridgedTo is the Unix time at which that gap ends, or 0 if an earlier build reported it.
	BridgedTo int64 `json:"bridged_to,omitzero"`
	// Shunned are default counters that the shipper leaves to another producer. NewDefaults are those that an
	// outbox has gained by its conversion, until the branch has said whether it had them from elsewhere.
	Shunned     []string `json:"shunned,omitzero"`
	NewDefaults []string `json:"new_defaults,omitzero"`
	fleetRules
}

type countersFrom struct {
	Index uint64   `json:"index"`
	Names []string `json:"names"`
}

// A position is the reader's part of the state.
type position struct {
	Spool    spool.Position `json:"spool,omitzero"`
	Followed *followed      `json:"followed,omitzero"`
	// Receives means that the lines come over HTTP, and Received locates their sums.
	Receives bool             `json:"receives,omitzero"`
	Received receive.Position `json:"received,omitzero"`
	// Runs say which offsets of the senders' logs have come.
	Runs *receive.Runs `json:"runs,omitzero"`
	// Rereads are the runs that seem to be coming again.
	Rereads *receive.Rereads `json:"rereads,omitzero"`
	// UnknownUntil, if positive, is the Unix time up to which an earlier release had lines. It is 0 until this release has opened the sums.
	UnknownUntil int64 `json:"unknown_until,omitzero"`
	// Began is the Unix time from which a spool, or a log read from its end, has shown its requests, or 0.
	Began int64 `json:"began,omitzero"`
	// FirstLine is the Unix time at which any other followed log starts, unless that is in an imported file.
	FirstLine int64 `json:"first_line,omitzero"`
	// PassedOver is the Unix time of the last line that --from-end has left out, or 0.
	PassedOver int64 `json:"passed_over,omitzero"`
	// Upgraded is the parser's, as a Unix time.
	Upgraded int64 `json:"upgraded,omitzero"`
	// Doubted is the Unix time up to which the spool's unwatched time has been marked.
	Doubted int64 `json:"doubted,omitzero"`
	// Layout and Memory are the parser's.
	Layout uint64 `json:"layout,omitzero"`
	Memory string `json:"memory,omitzero"`
	// Held locates the lines that were read, and wait for their layout to be declared.
	Held heldLines `json:"held,omitzero"`
	// SkipsImport is the end of the imports whose lines the follower has left out, or 0.
	SkipsImport int64 `json:"skips_import,omitzero"`
	// ImportBytes is the follower's, and outlasts it likewise.
	ImportBytes int64 `json:"import_bytes,omitzero"`
	// LastLine is the Unix time of the last line that had one.
	LastLine int64 `json:"last_line,omitzero"`
	// Skipped has times before the latest line at which none is dated.
	Skipped skipped `json:"skipped,omitzero"`
	// Unbounded means that bad lines have followed that one, and that their gap lasts until the next.
	Unbounded bool `json:"unbounded,omitzero"`
	// Skip, if not 0, is the Unix time up to which the spool may repeat the followed log, or senders their lines.
	Skip int64 `json:"skip,omitzero"`
	// Yielded means that the lines so far are not from a followed log: they were received, or an earlier build gave it up for a spool.
	Yielded bool `json:"yielded,omitzero"`
}

// isBlank reports whether the outbox has neither opened a log nor anything to say. It then sends
// nothing and keeps no name, so a mistyped path binds nothing.
func (st state) isBlank() bool {
	return st.Position == position{} && st.Last == 1 && st.TookOver == 0
}

var errDamaged = errors.New("it is damaged")

// saveState writes a checksum, a space, the state as JSON and a newline. What follows in a file
// means nothing. A file never shrinks, so a full disk still takes the sender's changes.
func saveState(dir string, st state) error {
	text, err := json.Marshal(st)
	if err != nil {
		return err
	}
	line := fmt.Appendf(nil, "%016x %s\n", xxh3.Hash(text), text)
	for _, name := range stateFiles {
		if err := writeAt(filepath.Join(dir, name), line, 0); err != nil {
			return err
		}
	}
	return nil
}

// loadState returns fs.ErrNotExist if no state was ever saved, and errDamaged if none is whole.
func loadState(dir string) (st state, err error) {
	for _, name := range stateFiles {
		var data []byte
		data, err = os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			continue
		}
		line, _, _ := bytes.Cut(data, []byte{'\n'})
		sum, text, _ := bytes.Cut(line, []byte{' '})
		err = errDamaged
		if string(sum) != fmt.Sprintf("%016x", xxh3.Hash(text)) {
			continue
		}
		err = json.Unmarshal(text, &st)
		if st.Version != outboxVersion {
			err = fmt.Errorf("it is from a newer release: it has version %d, and this treetop reads only 1 to %d", st.Version, outboxVersion)
		}
		break
	}
	return st, err
}

// writeAt writes to a file, which it may create, and syncs its data.
func writeAt(path string, data []byte, offset int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	if err == nil {
		err = syncData(f)
	}
	return errors.Join(err, f.Close())
}

// syncData is a variable so that tests whose crashes keep the page cache need not wait for a disk.
var syncData = func(f *os.File) error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd()))) }

// Package lineage names the lineage that a branch's disk holds.
//
// Batch numbers and seqs cannot do that. Two copies of a disk both go on from the same numbers, with different batches.
// So a lineage is divided into runs. Each process of a branch starts a run with a random id before its first batch, and
// no copy of the disk can repeat that id. A Point is a place in a run, and so stands for one whole lineage.
//
// A disk whose runs do not lead through a point may still have all of that point's batches, because their
// producers have replayed them. The point's claims decide that: each is a digest of all of one producer's batches.
//
// A machine that is reverted with its memory does repeat its run, but its connections end. So a branch also starts a
// stretch, with a new id, at each hello. Within a stretch a later point includes an earlier one. Between two, only the branch can say so.
package lineage

// Root is the run that every lineage starts with. It has the batches from releases that recorded no runs.
const Root = 1

// A Point is the lineage up to batch Seq, which ends in the run Run.
type Point struct {
	Run uint64 `json:"run"`
	Seq uint64 `json:"seq"`
}

// Reaches reports whether other is p, or an earlier point of the same run.
func (p Point) Reaches(other Point) bool { return p.Run == other.Run && p.Seq >= other.Seq }

// A Claim says what one producer's batches held. Sum is a digest of those from After+1 to Batch.
// After is 0 unless the first ones came from a release that made no digests.
type Claim struct {
	Batch uint64 `json:"batch"`
	After uint64 `json:"after,omitempty"`
	Sum   uint64 `json:"sum"`
	// Later has digests of the counters that Sum leaves out, and which run took the last batches as new.
	// It is in base64 without padding. Only a store reads it.
	Later string `json:"later,omitempty"`
}

// MaxLaterBytes is the most that a claim's Later stands for: a number and a sum for each of six counters.
const MaxLaterBytes = 6 * (10 + 4)

// LaterDropped stands for a Later that a mark had no room for, so that no replay bears the claim out.
const LaterDropped = "AQ"

// A Loss is one that a lineage found late: after batch Found it learned that it had lacked batches since batch From.
// A copy from between the two lacks them too, and does not know.
type Loss struct {
	From  uint64 `json:"from"`
	Found uint64 `json:"found"`
}

// A Sighting stands for the tips of a stretch up to a seq.
type Sighting struct {
	Stretch uint32 `json:"stretch"`
	Seq     uint64 `json:"seq"`
}

// A Tip is the end of a lineage, as a snapshot had it. Its maps and slices are replaced and never changed.
type Tip struct {
	Point
	// Digest covers every batch and its time of arrival, or is 0 if it is not known. It tells two
	// lineages of one run apart, which arise when a machine is reverted together with its memory.
	Digest uint64 `json:"digest,omitempty"`
	// Past has the ends of some earlier runs, newest first. They show where another lineage parted from this one.
	Past []Point `json:"past,omitempty"`
	// Losses are the oldest first.
	Losses []Loss `json:"losses,omitempty"`
	// Held has other points that the branch has confirmed that this lineage includes.
	Held []Point `json:"held,omitempty"`
	// Stretch is the one in which a coordinator saw the tip, or 0 if that did not record it.
	Stretch uint32 `json:"stretch,omitempty"`
	// Follows has the tips of other stretches that the branch has confirmed that this lineage includes, latest first.
	Follows []Sighting `json:"follows,omitempty"`
	// Claims is by producer.
	Claims map[string]Claim `json:"claims,omitempty"`
}

package manifest

// The digests of old batches. A machine that is reverted with its memory goes on in the same run,
// so only the digest at a tip's seq shows that the tip is of a lost lineage, however old it is.
// The manifest has room for only the newest digests. So checkpoints write them to files as well,
// and the manifest drops none that is not in a file.

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

const (
	// DigestsPerFile is how many batches a file has: file N starts with batch N*DigestsPerFile+1.
	DigestsPerFile  = LongestTrail
	DigestsPerBlock = 1024
	// filedDigestBytes is how much of a digest is filed. 0 stands for one that an older format has dropped.
	filedDigestBytes = 4
)

// DigestFiles says which files a checkpoint has: those from First up to, but not including, End.
// Those from Began to First have expired. Any digests before Began were dropped by an older format.
type DigestFiles struct {
	Began uint64 `json:"began,omitempty"`
	First uint64 `json:"first,omitempty"`
	End   uint64 `json:"end,omitempty"`
}

func (d DigestFiles) Names() (names []string) {
	for n := d.First; n < d.End; n++ {
		names = append(names, disk.FileName(disk.DigestsKind, n))
	}
	return names
}

// FiledDigests reads the files of the last checkpoint. All of a store's manifests share one.
type FiledDigests struct {
	Folder disk.Folder
	Saved  atomic.Pointer[DigestFiles]
	// Failed is told of each read that fails.
	Failed func(error)
}

// trailAfter returns how many digests a manifest must keep after a batch. That of a backup, which has nil, needs only the newest.
func (f *FiledDigests) trailAfter(seq uint64) int {
	if f == nil {
		return LongestTrail
	}
	return max(LongestTrail, int(seq-min(seq, f.Saved.Load().End*DigestsPerFile)))
}

// contradicts reports whether the lineage may have had another digest after a batch that has left the trail.
// It may if the file has expired or cannot be read: a branch that is behind for nothing is better than a wrong answer.
func (f *FiledDigests) contradicts(seq, digest uint64) bool {
	if f == nil || seq == 0 {
		return false
	}
	n, place, saved := (seq-1)/DigestsPerFile, int((seq-1)%DigestsPerFile), f.Saved.Load()
	if n < saved.First || n >= saved.End {
		return saved.Began <= n && n < saved.First
	}
	var block []byte
	file, err := f.Folder.OpenBlocks(disk.FileName(disk.DigestsKind, n))
	if err == nil {
		defer file.Close()
		block, err = file.Read(place/DigestsPerBlock, &block)
	}
	if err != nil {
		f.Failed(err)
	}
	if len(block) != DigestsPerBlock*filedDigestBytes {
		return true
	}
	filed := binary.LittleEndian.Uint32(block[place%DigestsPerBlock*filedDigestBytes:])
	return filed != 0 && filed != uint32(digest)
}

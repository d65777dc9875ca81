package store

// The digests of old batches. A machine that is reverted with its memory goes on in the same run,
// so only the digest at a tip's seq shows that the tip is of a lost lineage, however old it is.
// The manifest has room for only the newest digests. So checkpoints write them to files as well,
// and the manifest drops none that is not in a file.

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

const (
	// digestsPerFile is how many batches a file has: file N starts with batch N*digestsPerFile+1.
	digestsPerFile  = longestTrail
	digestsPerBlock = 1024
	// filedDigestBytes is how much of a digest is filed. 0 stands for one that an older format has dropped.
	filedDigestBytes = 4
)

// digestFiles says which files a checkpoint has: those from First up to, but not including, End.
// Those from Began to First have expired. Any digests before Began were dropped by an older format.
type digestFiles struct {
	Began uint64 `json:"began,omitempty"`
	First uint64 `json:"first,omitempty"`
	End   uint64 `json:"end,omitempty"`
}

func (d digestFiles) names() (names []string) {
	for n := d.First; n < d.End; n++ {
		names = append(names, disk.FileName(disk.DigestsKind, n))
	}
	return names
}

// filedDigests reads the files of the last checkpoint. All of a store's manifests share one.
type filedDigests struct {
	folder disk.Folder
	saved  atomic.Pointer[digestFiles]
	// failed is told of each read that fails.
	failed func(error)
}

// trailAfter returns how many digests a manifest must keep after a batch. That of a backup, which has nil, needs only the newest.
func (f *filedDigests) trailAfter(seq uint64) int {
	if f == nil {
		return longestTrail
	}
	return max(longestTrail, int(seq-min(seq, f.saved.Load().End*digestsPerFile)))
}

// contradicts reports whether the lineage may have had another digest after a batch that has left the trail.
// It may if the file has expired or cannot be read: a branch that is behind for nothing is better than a wrong answer.
func (f *filedDigests) contradicts(seq, digest uint64) bool {
	if f == nil || seq == 0 {
		return false
	}
	n, place, saved := (seq-1)/digestsPerFile, int((seq-1)%digestsPerFile), f.saved.Load()
	if n < saved.First || n >= saved.End {
		return saved.Began <= n && n < saved.First
	}
	var block []byte
	file, err := f.folder.OpenBlocks(disk.FileName(disk.DigestsKind, n))
	if err == nil {
		defer file.Close()
		block, err = file.Read(place/digestsPerBlock, &block)
	}
	if err != nil {
		f.failed(err)
	}
	if len(block) != digestsPerBlock*filedDigestBytes {
		return true
	}
	filed := binary.LittleEndian.Uint32(block[place%digestsPerBlock*filedDigestBytes:])
	return filed != 0 && filed != uint32(digest)
}

// fileDigests writes each file that the checkpoint's batches have filled, and lets the oldest expire.
func (cp *checkpoint) fileDigests() error {
	l, files := cp.pin.manifest, *cp.filed.saved.Load()
	if files.End == 0 {
		oldest := (l.Seq - uint64(len(l.Digests))) / digestsPerFile
		files = digestFiles{oldest, oldest, oldest}
	}
	for ; (files.End+1)*digestsPerFile <= l.Seq; files.End++ {
		err := cp.folder.WriteBlocks(disk.FileName(disk.DigestsKind, files.End), func(w *disk.BlockWriter) error {
			var block []byte
			for i := range uint64(digestsPerFile) {
				digest, _ := l.Digests.back(l.Seq - (files.End*digestsPerFile + i + 1))
				block = binary.LittleEndian.AppendUint32(block, uint32(digest))
				if (i+1)%digestsPerBlock == 0 {
					block = w.Add(block)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	// However long a branch is cut off, it keeps the digests of the tips that it showed last.
	contact := min(l.lastBefore(l.Timeline.Agreed, true)/digestsPerFile, files.End)
	files.First = max(files.First, contact-min(contact, cp.opts.limits.digestFiles))
	cp.state.Digests = files
	return nil
}

// digestsOrBlank returns the folder from which a backup takes a file of digests. No count rests on
// one, so a blank stands in for one that cannot be read. Like that, it bears out no tip.
func (s *Store) digestsOrBlank(name string) (disk.Folder, error) {
	err := s.folder.VerifyBlocks(name)
	if !disk.IsUnreadable(err) {
		return s.folder, err
	}
	s.noteDamage(err)
	inMemory := disk.Folder{FS: vfs.NewMem()}
	return inMemory, inMemory.WriteBlocks(name, func(w *disk.BlockWriter) error {
		for range digestsPerFile / digestsPerBlock {
			w.Add(nil)
		}
		return nil
	})
}

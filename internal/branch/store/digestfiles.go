package store

// The store's part of manifest/digestfiles.go.

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// fileDigests writes each file that the checkpoint's batches have filled, and lets the oldest expire.
func (cp *checkpoint) fileDigests() error {
	l, files := cp.pin.manifest, *cp.filed.Saved.Load()
	if files.End == 0 {
		oldest := (l.Seq - uint64(len(l.Digests))) / manifest.DigestsPerFile
		files = manifest.DigestFiles{Began: oldest, First: oldest, End: oldest}
	}
	for ; (files.End+1)*manifest.DigestsPerFile <= l.Seq; files.End++ {
		err := cp.folder.WriteBlocks(disk.FileName(disk.DigestsKind, files.End), func(w *disk.BlockWriter) error {
			var block []byte
			for i := range uint64(manifest.DigestsPerFile) {
				digest, _ := l.Digests.Back(l.Seq - (files.End*manifest.DigestsPerFile + i + 1))
				block = binary.LittleEndian.AppendUint32(block, uint32(digest))
				if (i+1)%manifest.DigestsPerBlock == 0 {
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
	contact := min(l.LastBefore(l.Timeline.Agreed, true)/manifest.DigestsPerFile, files.End)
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
		for range manifest.DigestsPerFile / manifest.DigestsPerBlock {
			w.Add(nil)
		}
		return nil
	})
}

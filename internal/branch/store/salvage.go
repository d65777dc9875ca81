package store

// Backups of damaged files. Memory has every count and id, but a key's text, and the counts at the horizon, are nowhere else.
// backup/filler.go has what takes the place of a lost block.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// A filler names a block that is lost, and says how many keys had their text in it. A damaged file keeps its name for as long as it is used.
type filler struct {
	file        string
	block, keys int
}

func keysOf(fillers []filler) (keys int) {
	for _, f := range fillers {
		keys += f.keys
	}
	return keys
}

// lacksBaseline reports whether any of the fillers is in a baseline.
func lacksBaseline(fillers []filler) bool {
	return slices.ContainsFunc(fillers, func(f filler) bool {
		kind, _, _ := disk.ParseName(f.file)
		return kind == disk.BaselineKind
	})
}

// lacksCounts reports whether any of the fillers is in the tail.
func lacksCounts(fillers []filler) bool {
	return slices.ContainsFunc(fillers, func(f filler) bool {
		kind, _, _ := disk.ParseName(f.file)
		return disk.IsTailKind(kind)
	})
}

// findFillers reads every block of a file, and returns the fillers. The file starts with the text of so many keys.
func findFillers(f disk.Folder, name string, keys int) (lost []filler, _ error) {
	file, err := f.OpenBlocks(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// See backup.Empty. A file of dead keys has a block for each run, so it may well have none.
	if kind, _, _ := disk.ParseName(name); file.Blocks() == 0 && file.Format >= disk.BasedFormat && kind != disk.DeadKind {
		return []filler{{file: name, block: -1}}, nil
	}
	var buf []byte
	for block := range file.Blocks() {
		b, err := file.Read(block, &buf)
		if err != nil {
			return lost, err
		}
		if backup.IsFiller(b) {
			lost = append(lost, filler{name, block, max(min(keysPerBlock, keys-block*keysPerBlock), 0)})
		}
	}
	return lost, nil
}

// findBadBlocks returns the patch of a file in which nothing is made again.
func (s *Store) findBadBlocks(file *disk.BlockFile) *backup.Patch {
	p := &backup.Patch{Remade: map[int][]byte{}}
	var buf []byte
	for block := range file.Blocks() {
		s.pace.background()
		if _, err := file.Read(block, &buf); err != nil {
			p.Bad = append(p.Bad, block)
		}
	}
	return p
}

// salvageBaseline returns what can be read of a damaged baseline that had to stay. If it cannot be opened, or has lost
// the name of its base, that is a file of no blocks. The caller holds filesMu.
func (s *Store) salvageBaseline(name string) (backup.Member, error) {
	file, err := s.folder.OpenBlocks(name)
	if disk.IsUnreadable(err) {
		return backup.Empty(name), nil
	} else if err != nil {
		return backup.Member{}, err
	}
	p := s.findBadBlocks(file)
	if file.Format >= disk.BasedFormat && p.IsBad(file.Blocks()-1) {
		file.Close()
		return backup.Empty(name), nil
	}
	return p.Member(file, file.File), nil
}

// salvageable returns the damaged baselines that a backup can do without. A restore needs those on which the checkpoint's
// counts build, so they are none until the counts have been saved again. The caller holds filesMu.
func (s *Store) salvageable() []string {
	spoiled, st := s.spoiled.Load(), s.saved
	if spoiled == nil {
		return nil
	}
	values, err := openCopy(s.folder, disk.FileName(disk.ValuesKind, st.Number), manifest.Baseline{}, st.Manifest)
	if err != nil {
		return nil
	}
	defer values.close()
	return slices.DeleteFunc(slices.Clone(*spoiled), func(name string) bool {
		return slices.ContainsFunc(values.files, func(f *copyFile) bool { return f.Name == name })
	})
}

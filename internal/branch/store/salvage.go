package store

// Backups of damaged files. Memory has every count and id, but a key's text, and the counts at the horizon, are nowhere else.
//
// Such a backup has a filler in place of each block that is lost. A filler has a good checksum, so damage to the backup
// itself still shows, but reads as damage: the restored branch fails the questions that the original failed.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// fillerByte starts no uvarint that ends, is no width of a run, and is in no slot four times. So no sound block consists of it.
const fillerByte = 0xff

func isFiller(block []byte) bool {
	return len(block) > 0 && block[0] == fillerByte && bytes.Count(block, []byte{fillerByte}) == len(block)
}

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
	if file.Blocks() == 0 && file.Format >= disk.BasedFormat { // see salvageBaseline
		return []filler{{file: name, block: -1}}, nil
	}
	var buf []byte
	for block := range file.Blocks() {
		b, err := file.Read(block, &buf)
		if err != nil {
			return lost, err
		}
		if isFiller(b) {
			lost = append(lost, filler{name, block, max(min(keysPerBlock, keys-block*keysPerBlock), 0)})
		}
	}
	return lost, nil
}

// A patch says what a backup does about the bad blocks of one file. It is never changed once a backup can see it.
type patch struct {
	// bad lists, in order, the blocks that get a filler if they still cannot be read.
	bad []int
	// remade has the blocks that have been made again. They need not be as long as they were.
	remade map[int][]byte
}

// findBadBlocks returns the patch of a file in which nothing is made again.
func (s *Store) findBadBlocks(file *disk.BlockFile) *patch {
	p := &patch{remade: map[int][]byte{}}
	var buf []byte
	for block := range file.Blocks() {
		s.pace.background()
		if _, err := file.Read(block, &buf); err != nil {
			p.bad = append(p.bad, block)
		}
	}
	return p
}

func (p *patch) isBad(block int) bool {
	_, found := slices.BinarySearch(p.bad, block)
	return found
}

// A fillerFinder discards the members that are copied to it, and is told of any filler in them.
type fillerFinder struct{ found bool }

func (*fillerFinder) Write(p []byte) (int, error) { return len(p), nil }

func noteFiller(w io.Writer) {
	if finder, ok := w.(*fillerFinder); ok {
		finder.found = true
	}
}

// member returns a file as a backup has it. Its header, index and trailer are made anew.
func (p *patch) member(file *disk.BlockFile, closer io.Closer) member {
	var index []byte
	indexAt := int64(disk.HeaderBytes)
	for block := range file.Blocks() {
		length := file.Length(block)
		if remade, found := p.remade[block]; found {
			length = len(remade)
		}
		index, indexAt = binary.AppendUvarint(index, uint64(length)), indexAt+int64(length)+4
	}
	copyTo := func(w io.Writer) (err error) {
		var at int64
		var sealed, buf []byte
		write := func(part []byte) {
			if err == nil {
				sealed = disk.Seal(file.Name, at, append(sealed[:0], part...))
				_, err = w.Write(sealed)
				at += int64(len(sealed))
			}
		}
		write(binary.LittleEndian.AppendUint32([]byte(disk.Magic), file.Format))
		for block := 0; block < file.Blocks() && err == nil; block++ {
			b, found := p.remade[block]
			if !found {
				b, err = file.Read(block, &buf)
			}
			if err != nil && p.isBad(block) {
				b, err = bytes.Repeat([]byte{fillerByte}, file.Length(block)), nil
				noteFiller(w)
			}
			write(b)
		}
		write(index)
		write(binary.LittleEndian.AppendUint64(nil, uint64(indexAt)))
		return err
	}
	return member{file.Name, indexAt + int64(len(index)) + 4 + disk.TrailerBytes, closer, copyTo}
}

// salvageBaseline returns what can be read of a damaged baseline that had to stay. If it cannot be opened, or has lost
// the name of its base, that is a file of no blocks. The caller holds filesMu.
func (s *Store) salvageBaseline(name string) (member, error) {
	nothing := (&patch{}).member(&disk.BlockFile{Name: name, Format: disk.Format, Offsets: []int64{disk.HeaderBytes}}, io.NopCloser(nil))
	copyEmpty := nothing.copyTo
	nothing.copyTo = func(w io.Writer) error {
		noteFiller(w)
		return copyEmpty(w)
	}
	file, err := s.folder.OpenBlocks(name)
	if disk.IsUnreadable(err) {
		return nothing, nil
	} else if err != nil {
		return member{}, err
	}
	p := s.findBadBlocks(file)
	if file.Format >= disk.BasedFormat && p.isBad(file.Blocks()-1) {
		file.Close()
		return nothing, nil
	}
	return p.member(file, file.File), nil
}

// salvageable returns the damaged baselines that a backup can do without. A restore needs those on which the checkpoint's
// counts build, so they are none until the counts have been saved again. The caller holds filesMu.
func (s *Store) salvageable() []string {
	spoiled, st := s.spoiled.Load(), s.saved
	if spoiled == nil {
		return nil
	}
	values, err := openCopy(s.folder, disk.FileName(disk.ValuesKind, st.Number), baseline{}, st.Manifest)
	if err != nil {
		return nil
	}
	defer values.close()
	return slices.DeleteFunc(slices.Clone(*spoiled), func(name string) bool {
		return slices.ContainsFunc(values.files, func(f *copyFile) bool { return f.Name == name })
	})
}

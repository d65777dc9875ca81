package backup

// The backup of a damaged file has a filler in place of each block that is lost. A filler has a good checksum, so damage to the backup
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

// IsFiller reports whether a block stands for one that was lost.
func IsFiller(block []byte) bool {
	return len(block) > 0 && block[0] == fillerByte && bytes.Count(block, []byte{fillerByte}) == len(block)
}

// A Patch says what a backup does about the bad blocks of one file. It is never changed once a backup can see it.
type Patch struct {
	// Bad lists, in order, the blocks that get a filler if they still cannot be read.
	Bad []int
	// Remade has the blocks that have been made again. They need not be as long as they were.
	Remade map[int][]byte
}

func (p *Patch) IsBad(block int) bool {
	_, found := slices.BinarySearch(p.Bad, block)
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

// Member returns a file as a backup has it. Its header, index and trailer are made anew.
func (p *Patch) Member(file *disk.BlockFile, closer io.Closer) Member {
	var index []byte
	indexAt := int64(disk.HeaderBytes)
	for block := range file.Blocks() {
		length := file.Length(block)
		if remade, found := p.Remade[block]; found {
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
			b, found := p.Remade[block]
			if !found {
				b, err = file.Read(block, &buf)
			}
			if err != nil && p.IsBad(block) {
				b, err = bytes.Repeat([]byte{fillerByte}, file.Length(block)), nil
				noteFiller(w)
			}
			write(b)
		}
		write(index)
		write(binary.LittleEndian.AppendUint64(nil, uint64(indexAt)))
		return err
	}
	return Member{file.Name, indexAt + int64(len(index)) + 4 + disk.TrailerBytes, closer, copyTo}
}

// Empty stands for a file of which nothing can be read. It has no blocks.
func Empty(name string) Member {
	nothing := (&Patch{}).Member(&disk.BlockFile{Name: name, Format: disk.Format, Offsets: []int64{disk.HeaderBytes}}, io.NopCloser(nil))
	copyEmpty := nothing.copyTo
	nothing.copyTo = func(w io.Writer) error {
		noteFiller(w)
		return copyEmpty(w)
	}
	return nothing
}

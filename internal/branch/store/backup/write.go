// Package backup writes and reads a backup, which is a tar archive of the files of a data folder.
// The store chooses those files, and knows what they mean.
package backup

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// sumRecord is the field of the state's tar header that has the checksum of the files before it.
// A block file can only be checked from its end, which a reader of a stream cannot do.
const sumRecord = "comment"

// lacksRecord is the field of that header which says what the backup lacks. A whole backup has none.
const lacksRecord = "TREETOP.lacks"

// A Member is one file of a backup. It is held open, so it can still be read if a checkpoint deletes it.
type Member struct {
	name string
	size int64
	File io.Closer
	// copyTo checks the very bytes that it writes, since a failing disk need not give the same ones twice.
	copyTo func(io.Writer) error
}

// Blocks returns a file of blocks as a member.
func Blocks(f *disk.BlockFile) Member { return Member{f.Name, f.Size, f.File, f.CopyTo} }

// Segment returns the synced part of a segment of the log as a member.
func Segment(s *disk.Segment) Member {
	return Member{s.Name, disk.LogHeadBytes + s.Synced, s.File, s.CopyTo}
}

// MemberOf opens a file again for a backup. It takes the file's patch, or nil.
func MemberOf(k *disk.BlockFile, p *Patch) (Member, error) {
	again, err := k.OpenAgain(p != nil)
	if err != nil {
		return Member{}, err
	}
	if p != nil {
		return p.Member(again, again.File), nil
	}
	return Blocks(again), nil
}

// Write writes a backup. The state file must be its last member, so that a backup that is cut
// short cannot be restored. Lacks says what the branch has lost, or is "".
func Write(ctx context.Context, w io.Writer, members []Member, lacks string, now func() time.Time) error {
	var fillers fillerFinder
	// The first pass finds damage while the caller can still be told of it.
	for _, m := range members {
		if err := cmp.Or(ctx.Err(), m.copyTo(&fillers)); err != nil {
			return err
		}
	}
	if fillers.found {
		lacks = cmp.Or(lacks, "the branch has lost part of a file to damage")
	}
	out, sum := bufio.NewWriterSize(w, 64<<10), crc32.New(disk.Castagnoli)
	archive := tar.NewWriter(out)
	for _, m := range members {
		header, to := &tar.Header{Name: m.name, Mode: 0o600, Size: m.size, ModTime: now()}, io.MultiWriter(archive, sum)
		if m.name == disk.StateName {
			header.PAXRecords = map[string]string{sumRecord: formatSum(sum)}
			if lacks != "" {
				header.PAXRecords[lacksRecord] = lacks
			}
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if err := m.copyTo(to); err != nil {
			return fmt.Errorf("copying %s: %w", m.name, err)
		}
	}
	return cmp.Or(archive.Close(), out.Flush())
}

package oldlogs

// An import is named by those of its files that have lines. A live file may get its first line between
// two runs of one command. The files of the first run then stay one import, and the later ones are another.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
)

// chooseNames names the import. Earlier builds named a file by its head, so that stays its name if the branch knows it.
func (im *importer) chooseNames(ctx context.Context, files []*file, imported []client.ImportedFile) error {
	names := map[*file][sha256.Size]byte{}
	for _, f := range files {
		names[f], f.name = f.name, f.head
	}
	expected, err := im.Client.ExpectedBatch(ctx, arrange(files))
	for _, f := range files {
		if expected == 1 && !slices.ContainsFunc(imported, f.is) {
			f.name = names[f]
		}
	}
	im.name = arrange(files)
	return err
}

// keepToFirstRun returns the most of the oldest files of whose import the branch has batches, and the others.
// If there is no such import, all the files are a new one.
func (im *importer) keepToFirstRun(ctx context.Context, files []*file, imported []client.ImportedFile) (own, later []*file, _ error) {
	if !slices.ContainsFunc(imported, files[0].is) {
		return files, nil, nil
	}
	for n := len(files); n > 0; n-- {
		var byHead []*file
		for _, f := range files[:n] {
			byHead = append(byHead, &file{first: f.first, name: f.head})
		}
		for _, name := range []string{arrange(files[:n]), arrange(byHead)} {
			if expected, err := im.Client.ExpectedBatch(ctx, name); err != nil {
				return nil, nil, err
			} else if expected > 1 {
				return files[:n], files[n:], im.chooseNames(ctx, files[:n], imported)
			}
		}
	}
	return files, nil, nil
}

// retireFalseStarts takes away the feed of any run that had fewer of a new import's files, and failed before its first batch.
func (im *importer) retireFalseStarts(ctx context.Context, files []*file) {
	for n := 1; n < len(files); n++ {
		_ = im.Client.RetireFeed(ctx, arrange(files[:n])) // most are unknown, and one that stays shows in answers
	}
}

// importLater imports the files that came after the first run, and returns the progress of both imports.
func (im *importer) importLater(ctx context.Context, later []*file) (Progress, error) {
	p, config := im.progress, im.Config
	if im.handedOver {
		return p, fmt.Errorf("nothing more was imported: %s is left to the shipper; %w", later[0].path, ErrNotNew)
	}
	config.Paths = nil
	for _, f := range later {
		config.Paths = append(config.Paths, f.path)
	}
	more, err := Import(ctx, config)
	p.Read, p.Bytes, p.Lines, p.Sent = p.Read+more.Read, p.Bytes+more.Bytes, p.Lines+more.Lines, p.Sent+more.Sent
	p.Unreadable, p.Cause = p.Unreadable+more.Unreadable, cmp.Or(p.Cause, more.Cause)
	if more.Last.After(p.Last) {
		p.Last = more.Last
	}
	if err != nil {
		err = fmt.Errorf("the files that start before %s are imported, but for the others: %w", later[0].path, err)
	}
	return p, err
}

package engine

import (
	"errors"
	"os"
	"path/filepath"
)

// DropSaved removes what an earlier engine saved, for good. Call it before Load.
func (e *Engine) DropSaved() error {
	folder, err := os.Open(e.viewsDir())
	if err != nil {
		return err
	}
	names, err := folder.Readdirnames(0)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder.Name(), name)))
	}
	return errors.Join(err, folder.Sync(), folder.Close())
}

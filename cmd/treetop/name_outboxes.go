package main

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/transport/pki"
)

func newNameOutboxesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "name-outboxes",
		Short:   "Tell the packaged shippers' outboxes which branch this machine is",
		Long:    "Tell the packaged shippers' outboxes which branch this machine is, so that they serve no other. The package's upgrade runs this.",
		Example: "  treetop name-outboxes",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return packagedBranch.nameOutboxes() },
	}
}

// nameOutboxes gives the name of the machine's present identity, if it has one, to its shippers' outboxes.
func (s branchService) nameOutboxes() error {
	settings, _ := os.ReadFile(s.settings) // without it, all is as by default
	identity, err := pki.Load(cmp.Or(setting(settings, "TREETOP_IDENTITY"), s.identity))
	if err != nil {
		return nil // joining mends a missing or damaged one
	}
	address := cmp.Or(setting(settings, "TREETOP_LISTEN"), strings.TrimPrefix(defaultBranch, "http://"))
	folders, err := os.ReadDir(s.outboxes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, folder := range folders {
		if folder.IsDir() {
			err = errors.Join(err, ship.NameOutbox(filepath.Join(s.outboxes, folder.Name()), identity.Name(), address))
		}
	}
	return err
}

package ship

// An outbox serves only the branch whose name it has (keepToBranch). Releases up to 4b159d91 told it
// none. So the package's upgrade, and 'treetop join', leave the name of the machine's present branch in
// each outbox's folder, before the machine can take another. The shipper reads it at its next start.

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/sys/durable"
)

// branchFile has a branch's name, a space, and the HOST:PORT at which it listens.
const branchFile = "branch"

// NameOutbox tells the outbox in a folder whose requests it has, if it does not know and its shipper
// sends to that address. A name that the shipper has yet to read stays. The shipper may be running.
func NameOutbox(dir, branch, address string) error {
	path := filepath.Join(dir, branchFile)
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// The folder is another user's.
	err := renameio.WriteFile(path, []byte(branch+" "+address+"\n"), 0o644, renameio.WithStaticPermissions(0o644), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	return durable.Sync(dir)
}

// takeName gives the state the name that NameOutbox has left, if it needs one.
func (o *outbox) takeName(server string) error {
	text, err := os.ReadFile(filepath.Join(o.dir, branchFile))
	if err != nil {
		return unlessAbsent(err)
	}
	name, address, _ := strings.Cut(strings.TrimSpace(string(text)), " ")
	if u, err := url.Parse(server); err == nil && u.Host == address && o.state.Branch == "" && !o.state.isBlank() {
		o.state.Branch = name
	}
	return nil
}

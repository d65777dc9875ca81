package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/transport/pki"
)

// Whatever is written here is written again, or checked, at every start. So
// none of it need survive a power loss but the authority, which pki syncs.

func (f *Fleet) writeRoster() error {
	f.Roster = filepath.Join(f.Dir, "roster.csv")
	return os.WriteFile(f.Roster, rosterOf(f.Sites), 0o644)
}

func rosterOf(sites []Site) []byte {
	text := []byte("name,kbps,region\n")
	for _, site := range sites {
		text = fmt.Appendf(text, "%s,%d,%s\n", site.Name, site.NominalKbps, site.Region)
	}
	return text
}

func (f *Fleet) identity(name string) string { return filepath.Join(f.Dir, "pki", name+".pem") }

// writeIdentities gives each of this host's branches a bundle, unless it has
// one from the same authority.
func (f *Fleet) writeIdentities(l layout) error {
	authority, err := f.openAuthority()
	if err != nil {
		return err
	}
	coordinator, err := pki.Load(f.identity(pki.Coordinator))
	if err != nil {
		return err
	}
	f.Access, err = newAccess(coordinator, filepath.Join(f.Dir, "pki"))
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(32) // each waits for the disk
	for i, site := range l.sites {
		if !l.branchHere[i] {
			continue
		}
		group.Go(func() error {
			if old, err := pki.Load(f.identity(site.Name)); err == nil && old.Secret() == coordinator.Secret() {
				return nil
			}
			_, err := authority.Issue(site.Name, pki.DefaultLifetime)
			return err
		})
	}
	return group.Wait()
}

func (f *Fleet) openAuthority() (*pki.Authority, error) {
	dir := filepath.Join(f.Dir, "pki")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if f.spec.PKI != "" {
		for _, name := range []string{pki.AuthorityFile, pki.Coordinator + ".pem"} {
			data, err := os.ReadFile(filepath.Join(f.spec.PKI, name))
			if err != nil {
				return nil, fmt.Errorf("--pki must be a folder made by 'treetop pki init': %w", err)
			}
			if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
				return nil, err
			}
		}
	}
	if _, err := os.Stat(filepath.Join(dir, pki.AuthorityFile)); errors.Is(err, fs.ErrNotExist) {
		return pki.Init(dir)
	}
	return pki.Open(dir)
}

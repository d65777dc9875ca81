// Package datafolder tells a branch's data folder from a coordinator's, so that neither starts on the other's.
package datafolder

import (
	"os"
	"path/filepath"
)

// Every folder of a branch has the first of these files, and every folder of a coordinator the second.
const (
	BranchFile      = "state"
	CoordinatorFile = "fleet.db"
)

// OfBranch reports whether dir holds a branch's data.
func OfBranch(dir string) bool { return has(dir, BranchFile) }

// OfCoordinator reports whether dir holds a coordinator's data.
func OfCoordinator(dir string) bool { return has(dir, CoordinatorFile) }

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

package branch

// The plans of imports (client.ImportPlan). An import has no outbox: it mends a branch that has lost
// its batches by making them again, and its plan says from which bytes. So the plans must outlive the
// data folder, and are kept beside the note. The folder has a copy, for a branch that can write none there.
//
// A run is saved before its first batch is sent, and stands only once that has been acknowledged.
// The note tells that too. So a run that failed before then binds nothing.

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// importsFile is in the data folder, and importsSuffix is added to the note's path.
	importsFile, importsSuffix = "imports", ".imports"
	// maxPlanBytes has room for as many files as a branch can import, twice over.
	maxPlanBytes = 2 << 20
)

// importPlans has the runs of each import, by its name.
type importPlans struct {
	mu   sync.Mutex
	runs map[string][]client.ImportRun
}

// importsPaths returns the copy in the data folder first, since the other is never older.
func (n *Node) importsPaths() []string {
	paths := []string{filepath.Join(n.config.Dir, importsFile)}
	if n.note.path != "" {
		paths = append(paths, n.note.path+importsSuffix)
	}
	return paths
}

// readImportPlans passes over a damaged file. An import with no plan takes its files as they are now,
// and is refused if that gives other batches.
func (n *Node) readImportPlans() {
	n.imports.runs = map[string][]client.ImportRun{}
	for _, path := range n.importsPaths() {
		var saved map[string][]client.ImportRun
		if n.note.readSummed(path, &saved) {
			maps.Copy(n.imports.runs, saved)
		}
	}
}

// acknowledged returns the last batch of each producer that the branch has, or knows that it has lost.
func (n *Node) acknowledged() map[string]uint64 {
	snap := n.store.Pin()
	defer snap.Close()
	last := snap.LostBatches()
	for producer, batch := range snap.Progress(0) {
		last[producer] = max(last[producer], batch)
	}
	return last
}

// begun returns those of some runs that start by a batch.
func begun(runs []client.ImportRun, batch uint64) []client.ImportRun {
	return slices.DeleteFunc(slices.Clone(runs), func(r client.ImportRun) bool { return r.FirstBatch > batch })
}

func (n *Node) serveImports(w http.ResponseWriter, _ *http.Request) error {
	n.imports.mu.Lock()
	defer n.imports.mu.Unlock()
	found := client.Imports{Acknowledged: map[string]uint64{}}
	for producer, last := range n.acknowledged() {
		if importName.MatchString(producer) {
			found.Acknowledged[producer] = last
			found.Plans = append(found.Plans, client.ImportPlan{Name: producer, Runs: begun(n.imports.runs[producer], last)})
		} else if _, isShipper := client.ShipperOf(producer); isShipper && last > 1 {
			found.Shipped = true
		}
	}
	slices.SortFunc(found.Plans, func(a, b client.ImportPlan) int { return cmp.Compare(a.Name, b.Name) })
	return httpapi.WriteJSON(w, found)
}

func (n *Node) serveImportPlan(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	var runs []client.ImportRun
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxPlanBytes)).Decode(&runs)
	isEmpty := func(r client.ImportRun) bool { return len(r.Files) == 0 }
	if err != nil || !importName.MatchString(name) || len(runs) == 0 || len(runs) > client.MaxImportRuns || slices.ContainsFunc(runs, isEmpty) {
		return httpapi.Problemf(http.StatusBadRequest, "give an import's name, and a JSON array of 1 to %d runs with files, in at most %d MiB",
			client.MaxImportRuns, maxPlanBytes>>20)
	}
	n.imports.mu.Lock()
	defer n.imports.mu.Unlock()
	last, plans := n.acknowledged(), maps.Clone(n.imports.runs)
	if kept := begun(plans[name], last[name]); len(kept) > len(runs) || len(kept) > 0 && !reflect.DeepEqual(kept, runs[:len(kept)]) {
		return httpapi.Problemf(http.StatusConflict, "another run of this import has sent batches meanwhile: run it again")
	}
	feeds := n.feeds.logs()
	for other, theirs := range plans {
		if other == name || last[other] > 0 {
			continue
		} else if !slices.Contains(feeds, other) {
			delete(plans, other)
		} else if shareAFile(theirs[0], runs[0]) {
			if err := n.feeds.retire(other); err != nil {
				return err
			}
			n.feeds.pass(n.store)
			delete(plans, other)
		}
	}
	plans[name] = runs
	if err := n.saveImportPlans(plans); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, struct{}{})
}

func shareAFile(a, b client.ImportRun) bool {
	return slices.ContainsFunc(a.Files, func(x client.PlannedFile) bool {
		return slices.ContainsFunc(b.Files, func(y client.PlannedFile) bool { return x.Start == y.Start })
	})
}

// saveImportPlans writes beside the note first. The caller holds mu.
func (n *Node) saveImportPlans(plans map[string][]client.ImportRun) error {
	paths := n.importsPaths()
	if len(paths) > 1 {
		if err := n.note.replaceSummed(durable.Replace, paths[1], plans); err != nil {
			n.log.Warn("could not save an import's plan beside the note, so back up the data folder after the import", "error", err)
		}
	}
	// The folder's copy gets a checksum that needs no identity too, for Verify.
	if err := n.note.replaceSummed(replaceSummed, paths[0], plans); err != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "the branch cannot save the import's plan: %v", err)
	}
	n.imports.runs = plans
	return nil
}

// unfinishedImport returns the name of an import that has begun and not ended, or "".
func (n *Node) unfinishedImport() string {
	n.feeds.mu.Lock()
	defer n.feeds.mu.Unlock()
	for id := range n.feeds.byID {
		if strings.HasPrefix(id.name, client.ImportPrefix) && importName.MatchString(id.name) {
			return id.name
		}
	}
	return ""
}

// awaitImport refuses a batch of the present, for now, if an import has yet to get there. Its other lines could never be placed after that batch.
func (n *Node) awaitImport() error {
	if name := n.unfinishedImport(); name != "" && n.store.LastPlaced() < n.store.Now().Unix()-window.Grace {
		return httpapi.Laterf(http.StatusServiceUnavailable, "old logs are being imported, and must be counted first; nothing was applied. "+
			"If the import has stopped, run it again, or give it up with 'treetop retire-feed %s'", name)
	}
	return nil
}

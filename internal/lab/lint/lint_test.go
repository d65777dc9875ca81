// Package lint holds the repository's rules of structure as tests.
package lint

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/fernway/treetop/"

// layers lists every package. One may import only those on later lines, so the
// product never imports the lab. Tests may import anything.
var layers = [][]string{
	{"cmd/treetop", "cmd/treetop-plot", "internal/lab/testkit/testall", "test/e2e", "test/shipping"},
	{"internal/lab/cachetest", "internal/lab/targets"},
	{"internal/lab/bench", "internal/lab/check", "internal/lab/compare", "internal/lab/launch/launchtest"},
	{"internal/lab/check/shops"},
	{"internal/lab/sim"},
	{"internal/lab/launch", "internal/lab/oracle"},
	{"internal/lab/demo", "internal/lab/emulator", "internal/lab/operators", "internal/lab/rogue", "internal/lab/workload"},
	{"internal/lab/fault"},
	{"internal/lab/netmodel"},
	{"internal/cli/doctor", "internal/ship/oldlogs"},
	{"internal/ship/setup"},
	{"internal/ship/cache/nginx", "internal/ship/cache/squid", "internal/ship/cache/varnish"},
	{"internal/coordinator", "internal/branch", "internal/ship"},
	{"internal/coordinator/question"},
	{"internal/coordinator/console", "internal/coordinator/desk", "internal/coordinator/mirror", "internal/cli/display", "internal/coordinator/engine"},
	{"internal/coordinator/engine/replybudget", "internal/coordinator/totals"},
	{"internal/ship/receive"},
	{"internal/ship/accesslog", "internal/transport/enrol", "internal/coordinator/fleet", "internal/coordinator/schedule"},
	{"internal/coordinator/answer", "internal/coordinator/plan", "internal/core/proof/prooftest", "internal/core/report/reporttest"},
	{"internal/core/outline"},
	{"internal/transport/httpapi", "internal/transport/link", "internal/coordinator/roster", "internal/lab/etcdtest", "internal/core/report", "internal/branch/store"},
	{"internal/coordinator/fleetstate", "internal/transport/httpapi/signin", "internal/branch/store/tail", "internal/transport/link/udp"},
	{"internal/branch/store/backup", "internal/branch/store/manifest", "internal/branch/store/spaces"},
	{"internal/branch/store/disk", "internal/core/report/sorted"},
	{"internal/branch/store/rows", "internal/branch/store/words", "internal/branch/fetching"},
	{"client", "internal/transport/link/protocol", "internal/transport/link/stream", "internal/transport/pki", "internal/core/proof", "internal/core/wire"},
	{"internal/core/branchmark", "internal/branch/repair", "internal/core/coding", "internal/branch/store/sparse"},
	{"internal/core/lineage"},
	{"internal/core/anonymous", "internal/core/item", "internal/lab/testkit/knownbug", "internal/lab/testkit/mutation", "internal/transport/peeraddr", "internal/sys/prefetch", "internal/lab/testkit/poison", "internal/lab/testkit/testlog", "internal/core/window"},
	{"internal/lab/testkit/tier", "internal/lab/testkit/fakeprocess", "internal/ship/cache"},
	{"internal/ship/spool"},
	{"internal/sys/adminsocket", "internal/sys/safetext", "internal/sys/datafolder", "internal/core/missing", "internal/sys/cores", "internal/sys/crew", "internal/sys/durable", "internal/sys/lease", "internal/sys/logqueue", "internal/sys/machine", "internal/sys/offheap", "internal/sys/textfile", "internal/sys/uptime"},
}

// bans lists what some packages may not import even so, nor anything under it.
var bans = []struct {
	why          string
	from, banned []string
}{{
	why:  "a judge shares no code with what it judges",
	from: []string{"internal/lab/oracle", "internal/lab/check", "internal/lab/check/shops", "internal/lab/workload"},
	banned: []string{"internal/coordinator", "internal/branch", "internal/coordinator/engine", "internal/coordinator/fleet", "internal/transport/link",
		"internal/coordinator/roster", "internal/core/branchmark", "internal/coordinator/fleetstate", "internal/branch/store", "internal/coordinator/schedule", "internal/coordinator/plan", "internal/core/report", "internal/core/proof", "internal/core/wire", "internal/core/item"},
}, {
	why:    "what decides and what proves touches no socket or disk",
	from:   []string{"internal/coordinator/schedule", "internal/coordinator/answer", "internal/coordinator/plan", "internal/core/outline", "internal/core/report", "internal/core/proof", "internal/core/item", "internal/transport/link/protocol", "internal/coordinator/fleetstate"},
	banned: []string{"net", "os", "syscall"},
}, {
	why:    "the models must also run on a virtual clock",
	from:   []string{"internal/lab/fault", "internal/lab/netmodel"},
	banned: []string{"net", "os", "syscall", "sync", "context"},
}}

// groups has each folder of internal, with the others that it may import. So no daemon imports another.
var groups = map[string][]string{
	"sys":         {},
	"core":        {"sys"},
	"client":      {"sys", "core"},
	"transport":   {"sys", "core", "client"},
	"ship":        {"sys", "core", "client", "transport"},
	"branch":      {"sys", "core", "client", "transport"},
	"coordinator": {"sys", "core", "client", "transport"},
	"cli":         {"sys", "core", "client", "transport", "ship"},
	"lab":         {"sys", "core", "client", "transport", "ship", "branch", "coordinator", "cli"},
}

// groupOf returns "" for a package that is neither the client nor under internal.
func groupOf(pkg string) string {
	if pkg == "client" {
		return pkg
	}
	inner, isInternal := strings.CutPrefix(pkg, "internal/")
	if !isInternal {
		return ""
	}
	group, _, _ := strings.Cut(inner, "/")
	return group
}

const maxLines = 600

type source struct {
	path    string
	lines   int
	imports []string // without the module's prefix
	syntax  *ast.File
	fileSet *token.FileSet
}

// sources reads every Go file that a person wrote.
func sources(t *testing.T) (all []source) {
	root, fileSet := os.DirFS("../../.."), token.NewFileSet()
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") {
			if err == nil && (entry.Name() == "testdata" || entry.Name() == ".git") && entry.IsDir() {
				return fs.SkipDir
			}
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(fileSet, name, text, parser.SkipObjectResolution|parser.ParseComments)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		s := source{path: name, lines: bytes.Count(text, []byte("\n")), syntax: file, fileSet: fileSet}
		for _, spec := range file.Imports {
			s.imports = append(s.imports, strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), module))
		}
		all = append(all, s)
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("read %d files: %v", len(all), err)
	}
	return all
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, pkg) })
}

func TestImportsPointDown(t *testing.T) {
	for _, file := range sources(t) {
		if strings.HasSuffix(file.path, "_test.go") {
			continue
		}
		pkg := path.Dir(file.path)
		if layerOf(pkg) < 0 {
			t.Errorf("%s: give %s a place in layers", file.path, pkg)
		}
		for _, imported := range file.imports {
			if layer := layerOf(imported); layer >= 0 && layer <= layerOf(pkg) {
				t.Errorf("%s imports %s, which is not below it", file.path, imported)
			}
			covers := func(banned string) bool { return strings.HasPrefix(imported+"/", banned+"/") }
			for _, ban := range bans {
				if slices.Contains(ban.from, pkg) && slices.ContainsFunc(ban.banned, covers) {
					t.Errorf("%s imports %s, but %s", file.path, imported, ban.why)
				}
			}
		}
	}
}

func TestGroupsImportOnlyTheirGroups(t *testing.T) {
	for _, file := range sources(t) {
		group := groupOf(path.Dir(file.path))
		allowed, known := groups[group]
		if group != "" && !known {
			t.Errorf("%s: put its package in one of the groups", file.path)
		}
		if !known || strings.HasSuffix(file.path, "_test.go") {
			continue
		}
		for _, imported := range file.imports {
			if other := groupOf(imported); other != "" && other != group && !slices.Contains(allowed, other) {
				t.Errorf("%s imports %s, but %s may not import %s", file.path, imported, group, other)
			}
		}
	}
}

func TestFilesAreShort(t *testing.T) {
	for _, file := range sources(t) {
		if file.lines > maxLines {
			t.Errorf("%s has %d lines; split it by subject into files of at most %d", file.path, file.lines, maxLines)
		}
	}
}

// The header of an if or a switch may declare variables for it, as in if v, ok := m[k]; ok. It may do nothing else.
func TestHeadersOnlyDeclare(t *testing.T) {
	for _, file := range sources(t) {
		for node := range ast.Preorder(file.syntax) {
			var header ast.Stmt
			switch n := node.(type) {
			case *ast.IfStmt:
				header = n.Init
			case *ast.SwitchStmt:
				header = n.Init
			case *ast.TypeSwitchStmt:
				header = n.Init
			}
			if assignment, ok := header.(*ast.AssignStmt); header != nil && (!ok || assignment.Tok != token.DEFINE) {
				t.Errorf("%s: this header changes state; assign first, and then test", file.fileSet.Position(header.Pos()))
			}
		}
	}
}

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
	{"cmd/treetop", "cmd/treetop-plot", "test/e2e", "test/shipping"},
	{"internal/accesslog/cachetest", "internal/lab/targets"},
	{"internal/lab/bench", "internal/lab/check", "internal/lab/compare", "internal/lab/launch/launchtest"},
	{"internal/lab/sim"},
	{"internal/lab/launch", "internal/lab/oracle"},
	{"internal/lab/demo", "internal/lab/emulator", "internal/lab/operators", "internal/lab/rogue", "internal/lab/workload"},
	{"internal/lab/fault"},
	{"internal/lab/netmodel"},
	{"internal/doctor", "internal/oldlogs"},
	{"internal/spool/setup"},
	{"internal/spool/varnish"},
	{"internal/coordinator", "internal/branch", "internal/ship"},
	{"internal/console", "internal/display", "internal/engine"},
	{"internal/engine/replybudget"},
	{"internal/accesslog", "internal/enrol", "internal/fleet", "internal/schedule"},
	{"internal/answer", "internal/plan", "internal/proof/prooftest", "internal/report/reporttest"},
	{"internal/outline"},
	{"internal/httpapi", "internal/link", "internal/roster", "internal/roster/etcdtest", "internal/report", "internal/store"},
	{"internal/fleetstate", "internal/httpapi/signin", "internal/store/tail", "internal/link/udp"},
	{"client", "internal/link/protocol", "internal/pki", "internal/proof", "internal/wire"},
	{"internal/repair", "internal/store/coding", "internal/store/sparse"},
	{"internal/lineage"},
	{"internal/anonymous", "internal/item", "internal/testkit/knownbug", "internal/testkit/mutation", "internal/peeraddr", "internal/prefetch", "internal/testkit/poison", "internal/testkit/testlog", "internal/window"},
	{"internal/testkit/tier"},
	{"internal/spool"},
	{"internal/adminsocket", "internal/cores", "internal/crew", "internal/durable", "internal/logqueue", "internal/offheap", "internal/textfile", "internal/uptime"},
}

// bans lists what some packages may not import even so, nor anything under it.
var bans = []struct {
	why          string
	from, banned []string
}{{
	why:  "a judge shares no code with what it judges",
	from: []string{"internal/lab/oracle", "internal/lab/check", "internal/lab/workload"},
	banned: []string{"internal/coordinator", "internal/branch", "internal/engine", "internal/fleet", "internal/link",
		"internal/roster", "internal/fleetstate", "internal/store", "internal/schedule", "internal/plan", "internal/report", "internal/proof", "internal/wire", "internal/item"},
}, {
	why:    "what decides and what proves touches no socket or disk",
	from:   []string{"internal/schedule", "internal/answer", "internal/plan", "internal/outline", "internal/report", "internal/proof", "internal/item", "internal/link/protocol", "internal/fleetstate"},
	banned: []string{"net", "os", "syscall"},
}, {
	why:    "the models must also run on a virtual clock",
	from:   []string{"internal/lab/fault", "internal/lab/netmodel"},
	banned: []string{"net", "os", "syscall", "sync", "context"},
}}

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
	root, fileSet := os.DirFS("../.."), token.NewFileSet()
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

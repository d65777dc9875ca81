package mutation

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

// A source is some of the module's files, rewritten.
type source struct {
	files map[string][]byte
	// sites describes each place that can be broken.
	sites []string
}

// A listed package is what go list says of it.
type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// newSource makes every place breakable in the named packages under internal, and may make the limits tiny.
func newSource(t *testing.T, tiny bool, broken []string) *source {
	self, names := reflect.TypeFor[source]().PkgPath(), slices.Concat(broken, slices.Sorted(maps.Keys(tinyLimits)))
	packages, arguments := map[string]listed{}, []string{"list", "-json", "-export", "-deps"}
	for _, name := range names {
		arguments = append(arguments, path.Join(self, "../../..", name))
	}
	output, err := exec.Command("go", arguments...).Output()
	check(t, err)
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var p listed
		check(t, decoder.Decode(&p))
		packages[p.ImportPath] = p
	}
	s, fileSet := &source{files: map[string][]byte{}}, token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		p, limits := packages[path.Join(self, "../../..", name)], maps.Clone(tinyLimits[name])
		var files []*ast.File
		for _, file := range p.GoFiles {
			parsed, err := parser.ParseFile(fileSet, filepath.Join(p.Dir, file), nil, parser.SkipObjectResolution)
			check(t, err)
			files = append(files, parsed)
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		_, err := config.Check(p.ImportPath, fileSet, files, info)
		check(t, err)
		for _, file := range files {
			e := &editor{source: s, file: fileSet.File(file.Pos()), info: info}
			e.text, err = os.ReadFile(e.file.Name())
			check(t, err)
			if tiny {
				e.replaceConstants(file, limits)
			}
			if slices.Contains(broken, name) {
				e.insert(file.Name.End(), fmt.Sprintf("; import %q", self))
				e.insert(file.End(), "\nvar _ = mutation.Skips")
				ast.Inspect(file, e.visit)
			}
			s.files[e.file.Name()] = e.edited()
		}
		if tiny && len(limits) > 0 {
			t.Fatalf("package %s no longer has the constants %v", name, limits)
		}
	}
	return s
}

// An editor rewrites one file. It keeps every line where it is.
type editor struct {
	*source
	file  *token.File
	info  *types.Info
	text  []byte
	edits []edit
	// closers end what some of the edits begin, from the outside in.
	closers []edit
}

// An edit replaces the text from one offset to another.
type edit struct {
	from, to int
	text     string
}

func (e *editor) insert(at token.Pos, text string) {
	e.edits = append(e.edits, edit{e.file.Offset(at), e.file.Offset(at), text})
}

func (e *editor) edited() (text []byte) {
	slices.Reverse(e.closers)
	e.edits = append(e.closers, e.edits...)
	slices.SortStableFunc(e.edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	done := 0
	for _, edit := range e.edits {
		text, done = append(append(text, e.text[done:edit.from]...), edit.text...), edit.to
	}
	return append(text, e.text[done:]...)
}

// replaceConstants gives some constants other values, and removes them from the map.
func (e *editor) replaceConstants(file *ast.File, values map[string]string) {
	for node := range ast.Preorder(file) {
		spec, _ := node.(*ast.ValueSpec)
		for i := 0; spec != nil && i < len(spec.Values); i++ {
			if value, found := values[spec.Names[i].Name]; found {
				e.edits = append(e.edits, edit{e.file.Offset(spec.Values[i].Pos()), e.file.Offset(spec.Values[i].End()), value})
				delete(values, spec.Names[i].Name)
			}
		}
	}
}

// wrap makes a place of a node. The text before it takes the place's number.
func (e *editor) wrap(node ast.Node, before, after string) {
	e.insert(node.Pos(), fmt.Sprintf(before, len(e.sites)))
	e.closers = append(e.closers, edit{e.file.Offset(node.End()), e.file.Offset(node.End()), after})
	at, text := e.file.Position(node.Pos()), e.text[e.file.Offset(node.Pos()):e.file.Offset(node.End())]
	e.sites = append(e.sites, fmt.Sprintf("%s:%d: %.80q", filepath.Join(filepath.Base(filepath.Dir(at.Filename)), filepath.Base(at.Filename)), at.Line, text))
}

// visit makes places of a node's statements, and of the values that it uses.
func (e *editor) visit(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.GenDecl:
		return n.Tok == token.VAR
	case *ast.BlockStmt:
		e.makeSkippable(n.List)
	case *ast.CaseClause:
		e.makeSpoilable(n.List...)
		e.makeSkippable(n.Body)
	case *ast.IfStmt:
		e.makeSpoilable(n.Cond)
	case *ast.RangeStmt:
		e.makeSpoilable(n.X)
	case *ast.AssignStmt:
		if len(n.Lhs) == len(n.Rhs) {
			e.makeSpoilable(n.Rhs...)
		}
	case *ast.ReturnStmt:
		e.makeSpoilable(n.Results...)
	case *ast.CallExpr:
		e.makeSpoilable(n.Args...)
	case *ast.IndexExpr:
		e.makeSpoilable(n.Index)
	case *ast.CompositeLit:
		e.makeSpoilable(n.Elts...)
	case *ast.KeyValueExpr:
		e.makeSpoilable(n.Value)
	case *ast.BinaryExpr:
		if n.Op == token.LAND || n.Op == token.LOR {
			e.makeSpoilable(n.X, n.Y)
		}
	}
	return true
}

// makeSkippable takes the statements that neither declare nor jump.
func (e *editor) makeSkippable(statements []ast.Stmt) {
	for _, statement := range statements {
		assignment, _ := statement.(*ast.AssignStmt)
		_, isCall := statement.(*ast.ExprStmt)
		_, isStep := statement.(*ast.IncDecStmt)
		isPanic := bytes.HasPrefix(e.text[e.file.Offset(statement.Pos()):], []byte("panic("))
		if isCall && !isPanic || isStep || assignment != nil && assignment.Tok != token.DEFINE {
			e.wrap(statement, "if !mutation.Skips(%d) { ", " }")
		}
	}
}

// makeSpoilable takes the expressions that are single values of a known type, and not functions.
func (e *editor) makeSpoilable(expressions ...ast.Expr) {
	for _, x := range expressions {
		known := e.info.Types[x]
		if !known.IsValue() || known.IsNil() || known.Value != nil && known.Type != types.Typ[types.Bool] {
			continue
		}
		switch known.Type.Underlying().(type) {
		case *types.Tuple, *types.Signature:
			continue
		}
		// An inner literal may leave out its type, and a constant that is shifted takes its type from where it is used.
		literal, _ := x.(*ast.CompositeLit)
		binary, _ := x.(*ast.BinaryExpr)
		if literal != nil && literal.Type == nil || binary != nil && binary.Op == token.SHL {
			continue
		}
		e.wrap(x, "mutation.Spoil(%d, ", ")")
	}
}

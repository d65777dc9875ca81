package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"strings"
)

// A mark is a comment such as //test:heavy in a test file. Above a test it holds for that test,
// and above the package clause for the whole package.
type marks uint8

const (
	// heavy is for a test that the race detector would make take minutes, or miss its deadlines.
	// It runs at full size without the detector, and with it at its size in the quick tier.
	heavy marks = 1 << iota
	// sequential is for a package that starts no goroutine. It runs without the race detector.
	sequential
	// fleet is for nodes that are held to real deadlines. No test that computes starves them.
	fleet
	// alone is for a test that needs an idle machine. It runs last, beside only a few of its kind.
	alone
	// onHeap repeats a run under the race detector with the tag onheap, which shows it the large arrays.
	onHeap
)

var markNames = map[string]marks{"heavy": heavy, "sequential": sequential, "fleet": fleet, "alone": alone, "onheap": onHeap}

// A stage is a group of tests that may share the machine.
type stage string

const (
	units      stage = "units"
	fleets     stage = "fleets"
	quiet      stage = "alone"
	background stage = "background"  // takes only the cores that units and fleets leave
	longFleets stage = "long fleets" // starts at once, since each takes minutes
)

// stage says when a test with these marks runs.
func (m marks) stage() stage {
	switch {
	case m&alone != 0:
		return quiet
	case m&fleet != 0 && m&heavy != 0:
		return longFleets
	case m&fleet != 0:
		return fleets
	case m&(heavy|sequential) != 0:
		return background
	}
	return units
}

// builds says how a test with these marks is built, once for each of its runs. The first has its full size.
func (m marks) builds() []build {
	switch {
	case m&sequential != 0, m&heavy != 0 && m&fleet != 0: // the quick tier has no fleets
		return []build{plain}
	case m&heavy != 0 && m&onHeap != 0:
		return []build{plain, quickRace, quickOnHeap}
	case m&heavy != 0:
		return []build{plain, quickRace}
	case m&onHeap != 0:
		return []build{race, raceOnHeap}
	}
	return []build{race}
}

// readMarks reads the marks of a package and of its tests. A mark such as //test:seed 123 has a
// property test run once more, with a seed that once failed (see tier.Seed).
func (p *testPackage) readMarks() error {
	names, _ := filepath.Glob(filepath.Join(p.dir, "*.go")) // only a malformed pattern fails
	p.byTest, p.seeds = map[string]marks{}, map[string][]uint64{}
	files, goStatement := token.NewFileSet(), token.NoPos
	for _, name := range names {
		file, err := parser.ParseFile(files, name, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if !strings.HasSuffix(name, "_test.go") {
			goStatement = max(goStatement, findGo(file))
			continue
		}
		tests := map[*ast.CommentGroup]string{}
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && strings.HasPrefix(f.Name.Name, "Test") {
				tests[f.Doc] = f.Name.Name
			}
		}
		for _, group := range file.Comments {
			for _, comment := range group.List {
				word, isMark := strings.CutPrefix(comment.Text, "//test:")
				digits, isSeed := strings.CutPrefix(word, "seed ")
				seed, _ := strconv.ParseUint(digits, 10, 64) // or 0, which is no seed
				switch m := markNames[word]; {
				case !isMark:
				case isSeed && seed != 0 && tests[group] != "":
					p.seeds[tests[group]] = append(p.seeds[tests[group]], seed)
				case m != 0 && comment.Pos() < file.Package:
					p.marks |= m
				case m != 0 && m != sequential && tests[group] != "":
					p.byTest[tests[group]] |= m
				default:
					return fmt.Errorf("%s: %s is unknown, or means nothing here", files.Position(comment.Pos()), comment.Text)
				}
			}
		}
	}
	if p.marks&sequential != 0 && goStatement.IsValid() {
		return fmt.Errorf("%s starts a goroutine, so its package cannot be //test:sequential", files.Position(goStatement))
	}
	return nil
}

// findGo returns the place of a go statement, or of a call such as WaitGroup.Go, if the file has one.
func findGo(file *ast.File) token.Pos {
	for node := range ast.Preorder(file) {
		_, isGo := node.(*ast.GoStmt)
		if selector, ok := node.(*ast.SelectorExpr); isGo || ok && selector.Sel.Name == "Go" {
			return node.Pos()
		}
	}
	return token.NoPos
}

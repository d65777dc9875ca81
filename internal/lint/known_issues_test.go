package lint

import (
	"go/ast"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	tested := map[string]bool{}
	for _, m := range regexp.MustCompile(`(?m)^- \*\*(\d+)\.\*\*`).FindAllStringSubmatch(section, -1) {
		tested[m[1]] = false
	}
	for _, file := range sources(t) {
		for node := range ast.Preorder(file.syntax) {
			bug := markedBug(node)
			if _, listed := tested[bug]; listed {
				tested[bug] = true
			} else if bug != "" {
				t.Errorf("%s: describe bug %s among the README's known issues", file.fileSet.Position(node.Pos()), bug)
			}
		}
	}
	for bug, hasTest := range tested {
		if !hasTest {
			t.Errorf("the README lists bug %s, but no test is marked with it", bug)
		}
	}
}

// markedBug returns N if the node is a call knownbug.Open(t, N), and otherwise "".
func markedBug(node ast.Node) string {
	call, ok := node.(*ast.CallExpr)
	if !ok || len(call.Args) != 2 {
		return ""
	}
	function, isSelector := call.Fun.(*ast.SelectorExpr)
	bug, isLiteral := call.Args[1].(*ast.BasicLit)
	if !isSelector || !isLiteral {
		return ""
	}
	if pkg, ok := function.X.(*ast.Ident); !ok || pkg.Name != "knownbug" || function.Sel.Name != "Open" {
		return ""
	}
	return bug.Value
}

package lint

import (
	"go/ast"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Open bugs\n")
	section, _, _ = strings.Cut(section, "\n## ")
	tested := map[string]bool{}
	for _, m := range regexp.MustCompile(`(?m)^\| \[(\d+)\]`).FindAllStringSubmatch(section, -1) {
		tested[m[1]] = false
	}
	for _, file := range sources(t) {
		for node := range ast.Preorder(file.syntax) {
			bug := markedBug(node)
			if _, listed := tested[bug]; listed {
				tested[bug] = true
			} else if bug != "" {
				t.Errorf("%s: describe bug %s in docs/known-issues.md", file.fileSet.Position(node.Pos()), bug)
			}
		}
	}
	for bug, hasTest := range tested {
		if !hasTest {
			t.Errorf("docs/known-issues.md lists bug %s, but no test is marked with it", bug)
		}
	}
}

// markedBug returns N if the node is a call knownbug.Open(t, N, failure), and otherwise "".
func markedBug(node ast.Node) string {
	call, ok := node.(*ast.CallExpr)
	if !ok || len(call.Args) != 3 {
		return ""
	}
	function, isSelector := call.Fun.(*ast.SelectorExpr)
	bug, isLiteral := call.Args[1].(*ast.BasicLit)
	if !isSelector || !isLiteral {
		return ""
	}
	if pkg, ok := function.X.(*ast.Ident); !ok || pkg.Name != "knownbug" {
		return ""
	}
	return bug.Value
}

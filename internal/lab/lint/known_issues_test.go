package lint

import (
	"go/ast"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// openBugs returns the numbers of those that the known issues list.
func openBugs(t *testing.T) []string {
	return append(wrongAnswers(t), bugsUnder(t, "docs/reference/known-issues.md", "Other open bugs")...)
}

func wrongAnswers(t *testing.T) []string {
	return bugsUnder(t, "docs/reference/known-issues.md", "Open losses and wrong answers")
}

func bugsUnder(t *testing.T, path, heading string) (bugs []string) {
	page, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, m := range regexp.MustCompile(`(?m)^\| \[(\d+)\]`).FindAllStringSubmatch(section, -1) {
		bugs = append(bugs, m[1])
	}
	return bugs
}

func TestTheReadmeHasALineForEachOpenLossOrWrongAnswer(t *testing.T) {
	if got, want := bugsUnder(t, "README.md", "Known issues"), wrongAnswers(t); !slices.Equal(got, want) {
		t.Errorf("README.md lists %v, and docs/reference/known-issues.md %v", got, want)
	}
}

func TestTheJournalCallsJustTheKnownIssuesOpen(t *testing.T) {
	var open []string
	row := regexp.MustCompile(`(?m)^\| \[(\d+)\].*\(open\)`)
	for page, text := range pages(t) {
		if strings.HasPrefix(page, "journal/bugs/") && strings.HasSuffix(page, "/README.md") {
			for _, m := range row.FindAllStringSubmatch(text, -1) {
				open = append(open, m[1])
			}
		}
	}
	slices.Sort(open)
	if listed := slices.Sorted(slices.Values(openBugs(t))); !slices.Equal(open, listed) {
		t.Errorf("the indexes in journal/bugs call %v open, and docs/reference/known-issues.md lists %v", open, listed)
	}
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	tested := map[string]bool{}
	for _, bug := range openBugs(t) {
		tested[bug] = false
	}
	for _, file := range sources(t) {
		for node := range ast.Preorder(file.syntax) {
			bug := markedBug(node)
			if _, listed := tested[bug]; listed {
				tested[bug] = true
			} else if bug != "" {
				t.Errorf("%s: describe bug %s in docs/reference/known-issues.md", file.fileSet.Position(node.Pos()), bug)
			}
		}
	}
	for bug, hasTest := range tested {
		if !hasTest {
			t.Errorf("docs/reference/known-issues.md lists bug %s, but no test is marked with it", bug)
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

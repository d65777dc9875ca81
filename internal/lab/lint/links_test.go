package lint

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // with no scheme
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug = regexp.MustCompile(`[^\pL\pN _-]`)
)

// pages reads every Markdown file, without its blocks of code.
func pages(t *testing.T) map[string]string {
	root, all := os.DirFS("../../.."), map[string]string{}
	for _, pattern := range []string{"*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "journal/*/*/*.md"} {
		names, err := fs.Glob(root, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s matches %d files: %v", pattern, len(names), err)
		}
		for _, name := range names {
			text, err := fs.ReadFile(root, name)
			if err != nil {
				t.Fatal(err)
			}
			all[name] = codeBlock.ReplaceAllString(string(text), "")
		}
	}
	return all
}

type target struct{ file, section string }

func linksOf(page, text string) (all []target) {
	for _, m := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(text, ""), -1) {
		file, section, _ := strings.Cut(m[1], "#")
		if file == "" {
			file = path.Base(page)
		}
		all = append(all, target{path.Join(path.Dir(page), file), section})
	}
	return all
}

func hasSection(text, section string) bool {
	for _, m := range heading.FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-") == section {
			return true
		}
	}
	return false
}

func TestLinksLeadSomewhere(t *testing.T) {
	all := pages(t)
	for page, text := range all {
		for _, to := range linksOf(page, text) {
			if _, err := os.Stat(path.Join("../../..", to.file)); err != nil {
				t.Errorf("%s links to %s, which is not there", page, to.file)
			} else if to.section != "" && !hasSection(all[to.file], to.section) {
				t.Errorf("%s links to %s#%s, which is not there", page, to.file, to.section)
			}
		}
	}
}

func TestJournalIndexesListEveryEntry(t *testing.T) {
	all := pages(t)
	for page := range all {
		dir, name := path.Split(page)
		if strings.HasPrefix(dir, "journal/") && name != "README.md" && !strings.Contains(all[dir+"README.md"], "]("+name+")") {
			t.Errorf("list %s in %sREADME.md", name, dir)
		}
	}
}

func TestThePackagedManualLinksOnlyToItself(t *testing.T) {
	tier.Slow(t)
	dir := t.TempDir()
	if output, err := exec.Command("../../../deploy/package/manual", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	names, _ := fs.Glob(os.DirFS(dir), "*/*.md")
	if len(names) == 0 {
		t.Error("the manual has no pages")
	}
	links := 0
	for _, name := range append(names, "CHANGELOG.md") {
		text, err := os.ReadFile(path.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		for _, to := range linksOf(name, codeBlock.ReplaceAllString(string(text), "")) {
			links++
			if _, err := fs.Stat(os.DirFS(dir), to.file); err != nil {
				t.Errorf("%s links to %s, which is not packaged", name, to.file)
			}
		}
	}
	if links == 0 {
		t.Error("the manual has no links")
	}
}

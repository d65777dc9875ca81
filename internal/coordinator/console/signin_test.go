package console

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/transport/pki"
)

// startProvider installs and runs the provider in testdata, and returns its issuer.
func startProvider(t *testing.T, redirectURL string) string {
	dir := installPackages(t, "provider")
	provider := exec.Command("node", filepath.Join(dir, "provider.js"), redirectURL)
	// Only a process that has been started already can fail these.
	_, _ = provider.StdinPipe()
	output, _ := provider.StdoutPipe()
	runUntilTheEnd(t, provider)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if issuer, ok := strings.CutPrefix(lines.Text(), "issuer "); ok {
			return issuer
		}
	}
	t.Fatal("the provider did not start")
	return ""
}

// runUntilTheEnd starts a process, and returns a function that kills it sooner.
func runUntilTheEnd(t *testing.T, process *exec.Cmd) (kill func()) {
	process.Stderr = t.Output()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	kill = func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	}
	t.Cleanup(kill)
	return kill
}

// signIn goes from the console through the provider's two pages.
func (b tab) signIn(url, login string) {
	b.Helper()
	b.open(url)
	b.see("#sign-in", "Sign in")
	b.photograph("sign-in")
	b.follow("#sign-in")
	b.eval(fmt.Sprintf(`document.querySelector("[name=login]").value = document.querySelector("[name=password]").value = %q`, login))
	b.follow("[type=submit]")
	b.follow("[type=submit]")
}

func (b tab) follow(selector string) {
	b.Helper()
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		b.Fatal(err)
	}
}

func (b tab) wantStatus(path string, want int) {
	b.Helper()
	if got := b.eval(fmt.Sprintf("(await fetch(%q)).status", path)); got != fmt.Sprint(want) {
		b.Errorf("%s gave %s, want %d", path, got, want)
	}
}

func TestSigningInThroughARealProvider(t *testing.T) {
	t.Parallel()
	launchtest.Need(t, "chromium")
	addr := fmt.Sprintf("127.%d.%d.%d:7170", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	url, dir := "http://"+addr, t.TempDir()
	issuer := startProvider(t, url+"/auth/callback")
	if _, err := pki.Init(dir); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"tokens": "", "roster.csv": "name,kbps\nb1,128\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	startCoordinator := func(allow string) (kill func()) {
		node := exec.Command(launchtest.Binary(t), strings.Fields("coordinator --data hq --identity coordinator.pem --roster roster.csv --tokens tokens --audit-log audit.log "+
			"--oidc-client-id treetop --oidc-client-secret sesame --oidc-issuer "+issuer+" --oidc-allow "+allow+" --listen "+addr+" --listen-branches "+addr)...)
		node.Dir = dir
		kill = runUntilTheEnd(t, node)
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if reply, err := http.Get(url + "/healthz"); err == nil {
				reply.Body.Close()
				break
			}
		}
		return kill
	}
	kill := startCoordinator("cache-operators,noor@example.com")

	// Being known to the provider is not enough, and nor is claiming another's address.
	for login, want := range map[string]string{"guest": "guest@example.com may not use", "mallory": "mallory may not use"} {
		b := openTab(t)
		b.signIn(url, login)
		b.await("document.body.innerText", want)
		b.open(url)
		b.wantStatus("/v1/roster", 401)
	}

	maria, noor := openTab(t), openTab(t)
	noor.signIn(url, "noor")
	noor.see("#sign-out", "noor@example.com")
	maria.signIn(url+"/?view=fleet", "maria")
	maria.see("#sign-out", "maria@example.com")
	maria.see("#fleet-view", "Down")
	maria.wantStatus("/v1/roster", 200)
	maria.wantStatus("/v1/revocations", 403)
	if cookies := maria.eval("document.cookie"); cookies != "" {
		t.Errorf("scripts can read %s", cookies)
	}

	// Another site cannot use her session, nor finish a sign-in of its own in her browser.
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<html><a href="%s%s?code=c">Look</a>`, url, r.URL.Path)
	}))
	defer other.Close()
	for path, want := range map[string]string{"/v1/top": "needs a valid token", "/auth/callback": "began in another browser"} {
		maria.open(other.URL + path)
		maria.follow("a")
		maria.await("document.body.innerText", want)
	}

	// A session outlasts a restart, unless its holder is no longer allowed.
	kill()
	startCoordinator("cache-operators")
	noor.wantStatus("/v1/roster", 401)
	maria.open(url + "/?view=fleet")
	maria.see("#sign-out", "maria@example.com")
	maria.follow("#sign-out")
	maria.see("#sign-in", "Sign in")
	maria.wantStatus("/v1/roster", 401)

	audit, _ := os.ReadFile(filepath.Join(dir, "audit.log"))
	for _, want := range []string{`"event":"sign-in","who":"noor@example.com"`, `"event":"question","who":"maria@example.com"`, `"event":"refusal","who":"maria@example.com"`, "guest@example.com may not use"} {
		if !strings.Contains(string(audit), want) {
			t.Errorf("the audit log lacks %s:\n%s", want, audit)
		}
	}
}

package console

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

var screenshots = flag.String("screenshots", "", "save pictures of the console in this `folder`")

// patience only stops a test that would otherwise never end.
const patience = 30 * time.Second

// A tab is a page in a real Chromium. Any script error or breach of the
// content security policy in it fails the test.
type tab struct {
	*testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(launchtest.Need(t, "chromium")), chromedp.NoSandbox)
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			// The browser also logs each refusal by the server, which some tests bring about.
			if m.IsException() || m.Type == "error" && m.Source != "network" {
				t.Errorf("in the browser: %v", m)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		wg.Wait()
	})
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1360, 860))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func (b tab) open(url string) { b.Helper(); b.do(chromedp.Navigate(url)) }

// guardClick keeps the next click from the page unless it lands on the given selector. A disabled
// element gets no click, so none is awaited.
const guardClick = `(() => {
	removeEventListener("click", window.clickGuard, true);
	window.clickMissed = !document.querySelector(%[1]q)?.disabled;
	window.clickGuard = (event) => {
		window.clickMissed = !event.target.closest(%[1]q);
		if (window.clickMissed) event.preventDefault(), event.stopImmediatePropagation();
	};
	addEventListener("click", window.clickGuard, { capture: true, once: true });
})()`

// click presses the mouse where an element is. The page may be drawn anew between finding that place
// and releasing the button, so it aims again until the element has had the click.
func (b tab) click(selector string) {
	b.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		b.eval(fmt.Sprintf(guardClick, selector))
		b.do(chromedp.Click(chromedp.CSS(selector)))
		// A click that leaves the page takes the variable with it, and may fail the script.
		if missed, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("window.clickMissed === true")); !missed {
			return
		}
	}
	b.Fatalf("no click has reached %s", selector)
}

// press sends each key as a keyboard does. chromedp.KeyEvent sends its character
// as a second event, which arrives after the page has moved the focus.
func (b tab) press(keys string) {
	b.Helper()
	for _, r := range keys {
		key := kb.Keys[r]
		for _, event := range []input.DispatchKeyEventParams{{Type: "keyDown", Text: key.Text}, {Type: "keyUp"}} {
			event.Key, event.Code, event.WindowsVirtualKeyCode = key.Key, key.Code, key.Windows
			if _, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, event); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// eval returns a script's value as text.
func (b tab) eval(script string) string {
	b.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String("+script+"))()", chromedp.EvalAwaitPromise))
	if err != nil {
		b.Fatalf("%s: %v", script, err)
	}
	return text
}

// await waits until a script's value holds want.
func (b tab) await(script, want string) {
	b.Helper()
	for deadline := time.Now().Add(patience); !strings.Contains(b.eval(script), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("%s is %q, want %q", script, b.eval(script), want)
		}
	}
}

// see waits until an element is on show with want in its text.
func (b tab) see(selector, want string) {
	b.Helper()
	b.await(fmt.Sprintf(`[document.querySelector(%q)].filter((e) => e?.checkVisibility())[0]?.innerText.replace(/\s+/g, " ")`, selector), want)
}

func (b tab) prefer(scheme string) {
	b.Helper()
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
	if _, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features}); err != nil {
		b.Fatal(err)
	}
}

func (b tab) photograph(name string) {
	b.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}

// seeInDetails is see for a banner whose details must be opened first.
func (b tab) seeInDetails(selector, want string) {
	b.Helper()
	b.await(fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => {
		e.querySelectorAll("details").forEach((details) => { details.open = true; });
		return e.checkVisibility() && e.innerText.replace(/\s+/g, " ");
	})`, selector), want)
}

//go:build interop

package dashboard_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/port"
)

// A browser is a headless Chromium, driven through ChromeDriver.
type browser struct {
	t   *testing.T
	url string
}

// enterKey is WebDriver's code for that key.
const enterKey = "\ue007"

type object = map[string]any

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startDriver(t *testing.T) (url string) {
	t.Helper()
	// Left to itself, the driver takes a port that is free for IPv6, and ends if that is in use for IPv4.
	address, held, err := port.Hold(0)
	check(t, err)
	t.Cleanup(func() { _ = held.Close() })
	_, number, _ := strings.Cut(address, ":")
	driver := exec.Command("chromedriver", "--port="+number)
	driver.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := driver.StdoutPipe()
	check(t, err)
	if err := driver.Start(); err != nil {
		t.Fatalf("%v; install Chromium and its driver", err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-driver.Process.Pid, syscall.SIGKILL)
		_ = driver.Wait()
	})
	var said []string
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if said = append(said, lines.Text()); strings.Contains(lines.Text(), "started successfully") {
			go func() { _, _ = io.Copy(io.Discard, out) }()
			return "http://" + address
		}
	}
	t.Fatalf("chromedriver ended before it listened: %q", said)
	return ""
}

func newBrowser(t *testing.T) *browser {
	t.Helper()
	program, err := exec.LookPath("chromium")
	check(t, err)
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--window-size=1360,1100",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root with it.
	}
	b := &browser{t, startDriver(t) + "/session"}
	var session struct{ SessionID string }
	b.call(http.MethodPost, "", object{"capabilities": object{"alwaysMatch": object{
		"acceptInsecureCerts": true,
		"goog:chromeOptions":  object{"binary": program, "args": args},
		"goog:loggingPrefs":   object{"browser": "ALL"},
	}}}, &session)
	b.url += "/" + session.SessionID
	t.Cleanup(func() { b.call(http.MethodDelete, "", nil, nil) })
	return b
}

func (b *browser) call(method, path string, body object, value any) {
	b.t.Helper()
	var text bytes.Buffer
	if body != nil {
		check(b.t, json.NewEncoder(&text).Encode(body))
	}
	req, err := http.NewRequest(method, b.url+path, &text)
	check(b.t, err)
	resp, err := http.DefaultClient.Do(req)
	check(b.t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	check(b.t, err)
	if resp.StatusCode != http.StatusOK {
		b.t.Fatalf("%s: %.600s", path, answer)
	}
	check(b.t, json.Unmarshal(answer, &struct{ Value any }{value}))
}

func (b *browser) open(url string) {
	b.t.Helper()
	b.call(http.MethodPost, "/url", object{"url": url}, nil)
}

// resize sets the page's width, which may be less than a window can have.
func (b *browser) resize(width int) {
	b.t.Helper()
	metrics := object{"width": width, "height": 1100, "deviceScaleFactor": 1, "mobile": false}
	b.call(http.MethodPost, "/goog/cdp/execute", object{"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics}, nil)
}

// eval runs the body of an async function, and returns its result as text.
func (b *browser) eval(script string, args ...any) (result string) {
	b.t.Helper()
	script = "return (async (...args) => {" + script + "})(...arguments).then(String)"
	b.call(http.MethodPost, "/execute/sync", object{"script": script, "args": append([]any{}, args...)}, &result)
	return result
}

// act does something, such as a click, to the first element that a selector matches.
func (b *browser) act(selector, action string, body object) {
	b.t.Helper()
	var element map[string]string
	b.call(http.MethodPost, "/element", object{"using": "css selector", "value": selector}, &element)
	for _, id := range element {
		b.call(http.MethodPost, "/element/"+id+"/"+action, body, nil)
	}
}

// await returns once the visible elements that a selector matches show every one of some texts.
func (b *browser) await(selector string, texts ...string) {
	b.t.Helper()
	b.awaitResult(`return [...document.querySelectorAll(args[0])].filter((e) => e.checkVisibility()).map((e) => e.textContent).join("|")`, selector, texts...)
}

// awaitResult returns once the result of a script, which is given a selector, has every one of some texts.
func (b *browser) awaitResult(script, selector string, texts ...string) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		shown := b.eval(script, selector)
		all := true
		for _, text := range texts {
			all = all && strings.Contains(shown, text)
		}
		if all {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s shows %q, want %q\nconsole: %q", selector, shown, texts, b.console())
		}
	}
}

// console returns what has been logged since the last call: exceptions, failed requests and breaches of policy.
func (b *browser) console() (entries []struct{ Message string }) {
	b.t.Helper()
	b.call(http.MethodPost, "/se/log", object{"type": "browser"}, &entries)
	return entries
}

// screenshot saves a picture among the test's artifacts, which "go test -artifacts" keeps.
func (b *browser) screenshot(name string) {
	b.t.Helper()
	var png []byte
	b.call(http.MethodGet, "/screenshot", nil, &png)
	check(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), png, 0o600))
}

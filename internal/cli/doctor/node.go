package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// mostClockOffset is the offset at which coordinators warn of a branch's clock.
const mostClockOffset = 30 * time.Second

func checkIdentity(path string, ofCoordinator bool) Finding {
	const c = check("identity")
	identity, err := pki.Load(path)
	switch {
	case err != nil:
		return c.fail(err.Error(), "Give --identity the node's own .pem file. A branch gets one from 'treetop join'.")
	case identity.IsCoordinator() != ofCoordinator:
		return c.fail(fmt.Sprintf("%s is the identity of %s", path, identity.Name()), "Give coordinator.pem to coordinators, and each branch the file with its own name.")
	case ofCoordinator && identity.CanIssue() != nil:
		return c.warn("no branch can join or renew its certificate", identity.CanIssue().Error())
	case ofCoordinator:
		return checkDates(c, identity.Certificate(), "Replace it with one from 'treetop pki renew'.")
	}
	return checkDates(c, identity.Certificate(), "A branch renews it when it reaches a coordinator. If it does not, see its log, or have it join again.")
}

func checkDates(c check, cert *x509.Certificate, advice string) Finding {
	day := func(t time.Time) string { return t.UTC().Format(time.DateOnly) }
	left := time.Until(cert.NotAfter)
	switch {
	case time.Now().Before(cert.NotBefore):
		return c.fail("the certificate is not valid until "+day(cert.NotBefore), "This machine's clock is probably slow. Set it, and turn on time synchronisation.")
	case left <= 0:
		return c.fail("the certificate expired on "+day(cert.NotAfter), "Check this machine's clock. "+advice)
	case left < min(httpapi.ExpiryNotice, cert.NotAfter.Sub(cert.NotBefore)/4):
		return c.warn("the certificate expires on "+day(cert.NotAfter), advice)
	}
	return c.ok("the certificate of %s lasts until %s", cert.Subject.CommonName, day(cert.NotAfter))
}

func checkTokens(path string) Finding {
	const c = check("tokens")
	if path == "" {
		return c.warn("it has none, so it may take a tunnel or a proxy on this machine for a local program", "If strangers can use one, give it --tokens: see \"Proxies and loopback\" in security.md.")
	}
	return c.ok("callers must show one that is in %s", path)
}

// A state is a node's reply to GET /readyz.
type state struct {
	// Status is a word, or in a problem a number.
	Status any    `json:"status"`
	Detail string `json:"detail"`
	Behind bool   `json:"behind"`
	// IdentityTrouble is the node's own word, since the doctor may be able to read a file that the node cannot.
	IdentityTrouble bool `json:"identity_trouble"`
	// These are a coordinator's.
	LimitedBy     []string `json:"limited_by"`
	TotalsTrouble bool     `json:"totals_trouble"`
	// A branch gives these only on loopback, or for a token.
	Coordinators       *int                `json:"coordinators"`
	Dialled            []string            `json:"dialled"`
	InReserve          int                 `json:"in_reserve"`
	ClockOffsetSeconds *float64            `json:"clock_offset_seconds"`
	Disagreement       string              `json:"disagreement"`
	Duplicate          bool                `json:"duplicate"`
	Gaps               bool                `json:"gaps"`
	NearKeyLimit       bool                `json:"near_key_limit"`
	Damaged            bool                `json:"damaged"`
	Feeds              []client.Feed       `json:"feeds"`
	Backup             *client.BackupState `json:"backup"`
}

// checkRunning asks the node whether it is ready. The state is nil unless it is.
func checkRunning(ctx context.Context, n Node) (_ *state, findings []Finding) {
	const c = check("running")
	transport, url := &http.Transport{DisableKeepAlives: true}, "http://"+local(n.Listen)+"/readyz"
	if n.TLSCert != "" {
		cert, err := readCertificate(n.TLSCert)
		if err != nil {
			return nil, []Finding{check("https").fail(err.Error(), "Give --tls-cert a PEM file.")}
		}
		findings = append(findings, checkDates("https", cert, "Put a new one in its place; that needs no restart."))
		transport.TLSClientConfig, url = trusting(cert), "https://"+local(n.Listen)+"/readyz"
	}
	var s state
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, append(findings, c.fail(err.Error(), "Give --listen as HOST:PORT."))
	}
	if n.Token != "" {
		request.Header.Set("Authorization", "Bearer "+n.Token)
	}
	reply, err := (&http.Client{Transport: transport, Timeout: patience}).Do(request)
	if err != nil {
		return nil, append(findings, c.fail(err.Error(), "Start it. If it stops again, the last line of its log says why."))
	}
	defer reply.Body.Close()
	err = json.NewDecoder(reply.Body).Decode(&s)
	if err != nil || reply.StatusCode != http.StatusOK {
		return nil, append(findings, c.fail("it is not ready: "+cmp.Or(s.Detail, reply.Status), "See its log. A coordinator takes up to 30 s after a start."))
	}
	if s.IdentityTrouble {
		findings = append(findings, check("identity").fail("the running node is not using what is in "+n.Identity, "Its log says why. The file must belong to the node's user."))
	}
	if s.TotalsTrouble {
		findings = append(findings, check("totals").warn("in the last hour it could not use some of its stored totals", "Its log says why, under \"cannot use the stored totals\"."))
	}
	if s.Status == "outdated" {
		return nil, append(findings, c.fail("its roster or revocations are out of date, so it answers no question", "See its log, and 'treetop accept-roster --help'."))
	}
	if s.Status == "unverified" {
		return &s, append(findings, c.fail("it cannot read or write the fleet's store, so no answer is exact", "See its log. Mend etcd and the --etcd flags or, if it has none, its disk."))
	}
	return &s, append(findings, c.ok("%s says that it is ready", url))
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, fmt.Errorf("%s holds no certificate", path)
}

// trusting accepts just this certificate. The doctor calls a node on its own machine, and not by the name in it.
func trusting(cert *x509.Certificate) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(conn tls.ConnectionState) error {
		if !conn.PeerCertificates[0].Equal(cert) {
			return fmt.Errorf("the node shows a certificate of %q, and not the one in its file", conn.PeerCertificates[0].Subject.CommonName)
		}
		return nil
	}}
}

// local returns the address at which this machine reaches a listener of its own.
func local(listen string) string {
	host, port, err := net.SplitHostPort(listen)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return listen
}

// findings checks what a running branch says of itself. Each of the addresses that it dials should be connected or in reserve.
func (s *state) findings(dialled int) (findings []Finding) {
	const connected, clock, data, fed = check("connected"), check("clock"), check("data"), check("fed")
	if s.Behind {
		findings = append(findings, data.fail("it has lost batches that it once had", "Start its shippers, which send them again. If the logs are gone, use 'treetop accept-loss'."))
	}
	if s.Gaps {
		findings = append(findings, data.fail("its logs have gaps, so some answers are incomplete", "'treetop branches' says why. Mend the cause, and then run 'treetop accept-loss --gaps'."))
	}
	if s.Damaged {
		findings = append(findings, data.fail("it has met damage in its data folder", "See its log, and check the disk."))
	}
	if s.NearKeyLimit {
		findings = append(findings, check("keys").warn("it is at or near its limit of keys, beyond which new ones are counted as (other) or refused", "Raise --key-limit, or set --retention on every node."))
	}
	if s.Coordinators == nil {
		return append(findings, connected.warn("a branch with tokens tells its state only for one", "Run the doctor as root, or use 'treetop branches' at headquarters."))
	}

	const whyNot = "If UDP or TCP gets through, the coordinator has refused it, and the branch's log says why: it may be off the roster, revoked, of another fleet or of another version."
	held, expected := min(*s.Coordinators, dialled), dialled-s.InReserve
	found := fmt.Sprintf("it is connected to %d of %d coordinators", held, max(held, expected))
	switch {
	case s.Disagreement != "":
		findings = append(findings, connected.fail("a coordinator does not count it: "+s.Disagreement, "Mend the setting on whichever is wrong, and restart that node."))
	case s.Duplicate:
		findings = append(findings, connected.fail("a coordinator does not count it: two processes are using its identity", "Stop one of them. 'treetop branches' has their addresses."))
	case *s.Coordinators == 0:
		findings = append(findings, connected.fail(found, whyNot))
	case *s.Coordinators < expected:
		findings = append(findings, connected.warn(found, whyNot))
	default:
		findings = append(findings, connected.ok("%s", found))
	}

	if s.ClockOffsetSeconds != nil {
		offset := time.Duration(*s.ClockOffsetSeconds * float64(time.Second)).Abs().Round(time.Second)
		if offset > mostClockOffset {
			findings = append(findings, clock.fail(fmt.Sprintf("it is %v off the coordinator's", offset), "Turn on time synchronisation on whichever is wrong. Until then the branch may refuse time windows."))
		} else {
			findings = append(findings, clock.ok("it agrees with the coordinator's"))
		}
	}

	if s.Backup != nil {
		findings = append(findings, checkBackup(*s.Backup))
	}

	if len(s.Feeds) == 0 {
		findings = append(findings, fed.warn("no shipper has reported to it", "Start one, as with 'systemctl enable --now treetop-ship@nginx', unless another program sends its updates."))
	}
	for _, feed := range s.Feeds {
		if feed.InTrouble() {
			findings = append(findings, fed.fail(feed.Trouble(), "Start it, and see its log. If it is gone for good, run 'treetop retire-feed "+feed.Name+"'."))
		} else if feed.Problem != "" {
			findings = append(findings, fed.warn(fmt.Sprintf("the shipper %s says: %s", feed.Name, feed.Problem), "See its log."))
		} else {
			findings = append(findings, fed.ok("the shipper %s reported %d s ago", feed.Name, feed.SilentSeconds))
		}
	}
	return findings
}

func checkBackup(b client.BackupState) Finding {
	const c = check("backup")
	found := "it has taken none yet"
	if b.File != "" {
		found = fmt.Sprintf("the newest is %s, from %v ago", b.File, time.Duration(b.AgeSeconds)*time.Second)
	}
	if b.Problem != "" {
		found += "; " + b.Problem
	}
	if b.Overdue || b.Problem != "" {
		return c.warn(found, "See that --backup-dir has room, and that the branch may write to it. The branch tries again by itself.")
	}
	return c.ok("%s", found)
}

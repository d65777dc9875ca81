package httpapi

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/fernway/treetop/internal/transport/httpapi/signin"
)

const infoFails = "401"

// startProvider runs a provider that signs everyone in at once, with these claims in its ID token and its user info.
// The console's tests have a real provider. This one can be made to bend the standard, as some do.
func startProvider(t *testing.T, inToken, inInfo string) (issuer string) {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}})
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"issuer":%q, "authorization_endpoint":"%[1]s/auth", "token_endpoint":"%[1]s/token", "userinfo_endpoint":"%[1]s/info",
			"jwks_uri":"%[1]s/keys", "id_token_signing_alg_values_supported":["EdDSA"]}`, server.URL)
	})
	mux.HandleFunc("/auth", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.FormValue("redirect_uri")+"?state="+r.FormValue("state")+"&code="+r.FormValue("nonce"), http.StatusSeeOther)
	})
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		claims := fmt.Sprintf(`{"iss":%q, "aud":"treetop", "sub":"u1", "nonce":%q, "exp":%d%s}`, server.URL, r.FormValue("code"), time.Now().Add(time.Hour).Unix(), inToken)
		// Of two claims with one name, the case's own is kept.
		var merged map[string]any
		_ = json.Unmarshal([]byte(claims), &merged)
		text, _ := json.Marshal(merged)
		_ = WriteJSON(w, map[string]string{"access_token": "a", "id_token": oidctest.SignIDToken(private, "k", oidc.EdDSA, string(text))})
	})
	mux.HandleFunc("/info", func(w http.ResponseWriter, _ *http.Request) {
		if inInfo == infoFails {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		fmt.Fprintf(w, `{"sub":"u1"%s}`, inInfo)
	})
	return server.URL
}

func TestWhoMaySignIn(t *testing.T) {
	t.Parallel()
	const maria, verified, operator = `,"email":"maria@example.com"`, `,"email_verified":true`, `,"groups":["operators"]`
	for name, c := range map[string]struct{ inToken, inInfo, want string }{
		"a verified address":                  {maria + verified, "", `"maria@example.com"`},
		"a group in the user info":            {maria + verified, operator, `"maria@example.com"`},
		"a group, and the user info fails":    {operator, infoFails, `"u1"`},
		"an address, and the user info fails": {maria + verified, infoFails, `"maria@example.com"`},
		"issued to it, and for another too":   {operator + `,"aud":["other","treetop"],"azp":"treetop"`, "", `"u1"`},
		"a group and no address":              {operator, "", `"u1"`},
		"one group that is not in a list":     {`,"groups":"operators"`, "", `"u1"`},
		"verified, as a string":               {"", maria + `,"email_verified":"true"`, `"maria@example.com"`},
		"verified only in the user info":      {maria + `,"groups":[]`, maria + verified, `"maria@example.com"`},
		"an address with capitals":            {`,"email":"Maria@Example.com"` + verified, "", `"maria@example.com"`},
		"a group that is named by an address": {`,"groups":["ops@example.com"]`, "", `"u1"`},

		"the address of an allowed group":    {`,"email":"ops@example.com"` + verified, "", "may not use"},
		"an address that is not verified":    {maria, maria + `,"email_verified":"false"`, "u1 may not use"},
		"another address is verified":        {`,"email":"eve@example.com"` + verified, maria, "eve@example.com may not use"},
		"an address that looks alike":        {`,"email":"\u212aim@example.com"` + verified, "", "may not use"},
		"a group named like an address":      {`,"groups":["maria@example.com"]`, "", "u1 may not use"},
		"a token for another client":         {operator + `,"aud":"other"`, "", "audience"},
		"issued to another client":           {operator + `,"aud":["other","treetop"],"azp":"other"`, "", "another client"},
		"for it, but issued to another":      {operator + `,"azp":"other"`, "", "another client"},
		"issued to either client":            {operator + `,"aud":["other","treetop"]`, "", "another client"},
		"no claims, and the user info fails": {"", infoFails, "user info cannot be read"},
		"a token from another issuer":        {operator + `,"iss":"https://other.example"`, "", "different provider"},
		"a token that has expired":           {operator + `,"exp":1`, "", "expired"},
		"a token for another sign-in":        {operator + `,"nonce":"old"`, "", "another sign-in"},
		"user info of another person":        {`,"sub":"u2"`, operator, "another person"},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Tokens: filepath.Join(t.TempDir(), "tokens"), SignIn: signin.Config{
				Issuer: startProvider(t, c.inToken, c.inInfo), ClientID: "treetop", Allow: []string{"operators", "maria@example.com", "Kim@example.com", "group:ops@example.com"},
				Key: func() ([32]byte, error) { return [32]byte{1}, nil },
			}}
			check(t, os.WriteFile(config.Tokens, nil, 0o600))
			s := serve(t, t.Context(), config, map[string]Handler{"GET /{$}": func(w http.ResponseWriter, r *http.Request) error {
				return WriteJSON(w, callerOf(r).name)
			}})
			jar, _ := cookiejar.New(nil)
			browser := &http.Client{Jar: jar}
			reply, err := browser.Get(s.URL() + "/auth/sign-in")
			check(t, err)
			defer reply.Body.Close()
			page, _ := io.ReadAll(reply.Body)
			status, _ := call(t, browser, "GET", s.URL()+"/rightask")
			if !strings.Contains(string(page), c.want) || (status == http.StatusOK) != strings.HasPrefix(c.want, `"`) {
				t.Errorf("signing in gave %s and a question gave %d; want %s", page, status, c.want)
			}
		})
	}
}

package httpapi

import (
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/transport/httpapi/signin"
)

// Claim names are case-sensitive (RFC 7519). A provider may pass on attributes that people edit themselves, and one
// that is called Email or Groups is not the verified address, nor the groups that an administrator has given them.
func TestAClaimThatIsSpeltLikeAnotherDoesNotStandInForIt(t *testing.T) {
	for name, info := range map[string]string{
		"Email":  `,"email":"eve@example.com","email_verified":true,"Email":"maria@example.com"`,
		"Groups": `,"groups":["guests"],"Groups":["operators"]`,
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Tokens: filepath.Join(t.TempDir(), "tokens"), SignIn: signin.Config{
				Issuer: startProvider(t, "", info), ClientID: "treetop", Allow: []string{"operators", "maria@example.com"},
				Key: func() ([32]byte, error) { return [32]byte{1}, nil },
			}}
			check(t, os.WriteFile(config.Tokens, nil, 0o600))
			s := serve(t, t.Context(), config, nil)
			jar, _ := cookiejar.New(nil)
			browser := &http.Client{Jar: jar}
			call(t, browser, "GET", s.URL()+"/auth/sign-in")
			if status, _ := call(t, browser, "GET", s.URL()+"/rightask"); status == http.StatusOK {
				t.Errorf("a person with the claims {%s} may ask", info[1:])
			}
		})
	}
}

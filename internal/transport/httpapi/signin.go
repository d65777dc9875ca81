package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gorilla/securecookie"

	"github.com/fernway/treetop/internal/transport/httpapi/signin"
)

const (
	// A session lasts a working day, and a person has attemptLife to finish signing in.
	sessionLife = 8 * time.Hour
	attemptLife = 10 * time.Minute

	sessionCookie = "treetop_session"
	attemptCookie = "treetop_sign_in"
	callbackPath  = "/auth/callback"
)

// A signIn runs the authorization code flow with PKCE. All its state is in
// signed cookies, so it survives a restart, and strangers cannot fill memory.
type signIn struct {
	signin.Config
	server   *Server
	provider *signin.Provider
}

// A session is who has signed in. It lasts only while Allow still has the entry that let them in.
type session struct{ Name, AllowedAs string }

func (s *Server) mountSignIn(config signin.Config) {
	s.signIn = &signIn{Config: config, server: s, provider: signin.NewProvider(config, s.log)}
	s.Handle("GET /auth/sign-in", Public, s.signIn.begin)
	s.Handle("GET "+callbackPath, Public, s.signIn.finish)
	s.Handle("POST /auth/sign-out", Public, s.signIn.end)
	s.Handle("GET /auth/session", Public, func(w http.ResponseWriter, r *http.Request) error {
		name, _ := s.signIn.person(r)
		return WriteJSON(w, map[string]string{"name": name})
	})
}

// serveNoSignIn tells the console that there is no provider. A browser would log a 404 as an error.
func serveNoSignIn(w http.ResponseWriter, _ *http.Request) error {
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// begin sends the browser to the provider.
func (in *signIn) begin(w http.ResponseWriter, r *http.Request) error {
	flow, err := in.flow(r)
	if err != nil {
		return err
	}
	a := signin.NewAttempt(r.URL.RawQuery)
	if err := in.setCookie(w, r, attemptCookie, a, attemptLife); err != nil {
		return Problemf(http.StatusRequestURITooLong, "this link is too long to sign in from: sign in from the console's first page, and then open it")
	}
	http.Redirect(w, r, flow.URL(a), http.StatusSeeOther)
	return nil
}

// finish takes the provider's reply, starts a session, and sends the browser back to the console.
func (in *signIn) finish(w http.ResponseWriter, r *http.Request) error {
	var a signin.Attempt
	reply := r.URL.Query()
	if !in.readCookie(r, attemptCookie, &a, attemptLife) || reply.Get("state") != a.State {
		return Problemf(http.StatusUnauthorized, "this sign-in has expired, or began in another browser: open the console and sign in again")
	}
	clearCookie(w, attemptCookie)
	if reply.Has("error") {
		return Problemf(http.StatusUnauthorized, "the provider refused the sign-in: %s", cmp.Or(reply.Get("error_description"), reply.Get("error")))
	}
	flow, err := in.flow(r)
	if err != nil {
		return err
	}
	person, err := flow.Redeem(r.Context(), reply.Get("code"), a)
	if err != nil {
		return Problemf(http.StatusUnauthorized, "the provider's reply is not valid: %v; if signing in again does not help, check the coordinator's --oidc flags", err)
	}
	name, allowed := person.Name(), slices.IndexFunc(in.Allow, person.Matches)
	if allowed < 0 {
		return Problemf(http.StatusForbidden, "%s may not use Treetop: an administrator can add a group or a verified address of theirs to --oidc-allow", name)
	}
	if err := in.setCookie(w, r, sessionCookie, session{name, in.Allow[allowed]}, sessionLife); err != nil {
		return err
	}
	in.server.Audit("sign-in", "who", name, "from", r.RemoteAddr, "allowed_as", in.Allow[allowed])
	http.Redirect(w, r, "/?"+a.Query, http.StatusSeeOther)
	return nil
}

func (in *signIn) end(w http.ResponseWriter, r *http.Request) error {
	if err := checkOrigin(r); err != nil {
		return err
	}
	clearCookie(w, sessionCookie)
	return WriteJSON(w, map[string]string{"name": ""})
}

func (in *signIn) flow(r *http.Request) (*signin.Flow, error) {
	flow, err := in.provider.Flow(r.Context(), in.callbackURL(r))
	if err != nil {
		return nil, Problemf(http.StatusBadGateway, "the coordinator cannot use the provider at --oidc-issuer: %.200s", err)
	}
	return flow, nil
}

// callbackURL may trust the request's Host, since the provider takes only the addresses that are registered with it.
func (in *signIn) callbackURL(r *http.Request) string {
	own := url.URL{Scheme: "https", Host: r.Host, Path: callbackPath}
	if r.TLS == nil {
		own.Scheme = "http"
	}
	return cmp.Or(in.RedirectURL, own.String())
}

// person returns who has signed in. A request that another site's page has caused is nobody's.
func (in *signIn) person(r *http.Request) (name string, ok bool) {
	var s session
	if !in.readCookie(r, sessionCookie, &s, sessionLife) || !slices.Contains(in.Allow, s.AllowedAs) || checkOrigin(r) != nil {
		return "", false
	}
	return s.Name, true
}

func (in *signIn) codec(life time.Duration) *securecookie.SecureCookie {
	key, err := in.Key()
	if err != nil {
		return securecookie.New(nil, nil) // with no key it signs and accepts nothing
	}
	return securecookie.New(key[:], nil).SetSerializer(securecookie.JSONEncoder{}).MaxAge(int(life.Seconds()))
}

func (in *signIn) setCookie(w http.ResponseWriter, r *http.Request, name string, value any, life time.Duration) error {
	text, err := in.codec(life).Encode(name, value)
	if err != nil {
		return fmt.Errorf("sign a cookie: %w", err)
	}
	http.SetCookie(w, &http.Cookie{
		Name: name, Value: text, Path: "/", MaxAge: int(life.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(in.callbackURL(r), "https:"),
	})
	return nil
}

func (in *signIn) readCookie(r *http.Request, name string, value any, life time.Duration) bool {
	cookie, err := r.Cookie(name)
	return err == nil && in.codec(life).Decode(name, cookie.Value, value) == nil
}

func clearCookie(w http.ResponseWriter, name string) {
	http.SetCookie(w, &http.Cookie{Name: name, Path: "/", MaxAge: -1})
}

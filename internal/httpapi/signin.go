package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/gorilla/securecookie"
	"golang.org/x/oauth2"
)

const (
	// A session lasts a working day, and a person has attemptLife to finish signing in.
	sessionLife = 8 * time.Hour
	attemptLife = 10 * time.Minute
	// providerTimeout bounds each request to the provider.
	providerTimeout = 10 * time.Second

	sessionCookie = "treetop_session"
	attemptCookie = "treetop_sign_in"
	callbackPath  = "/auth/callback"
)

// SignInConfig lets people sign in through an OpenID Connect provider. That gives them the right to ask, and no other.
type SignInConfig struct {
	Issuer, ClientID, ClientSecret string
	// RedirectURL is the address of /auth/callback as browsers see it. Empty means the one that each browser used.
	RedirectURL string
	// Scopes are asked for besides "openid".
	Scopes []string
	// Allow lists groups and verified email addresses. "*" allows whomever the provider vouches for.
	Allow []string
	// Key returns the secret that signs cookies. Coordinators with the same one share their sessions.
	Key func() ([32]byte, error)
}

// Check refuses a provider that anyone on the network could stand in for.
func (c SignInConfig) Check() error {
	issuer, err := url.Parse(c.Issuer)
	if c.Issuer == "" || err == nil && isPrivate(issuer) {
		return nil
	}
	return fmt.Errorf("--oidc-issuer must start with https://, not be %q", c.Issuer)
}

// isPrivate reports whether nobody on the network can read or answer a request to a URL.
func isPrivate(u *url.URL) bool {
	return u.Host != "" && (u.Scheme == "https" || isLoopbackName(u.Host))
}

// privateTransport holds the addresses that a provider gives, and its redirections, to the same rule as its own.
type privateTransport struct{}

func (privateTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if isPrivate(r.URL) {
		return http.DefaultTransport.RoundTrip(r)
	}
	if r.Body != nil {
		_ = r.Body.Close() // it was never read
	}
	return nil, errors.New("off loopback the provider must use HTTPS")
}

// A signIn runs the authorization code flow with PKCE. All its state is in
// signed cookies, so it survives a restart, and strangers cannot fill memory.
type signIn struct {
	SignInConfig
	server *Server
	// provider is discovered at first use, so that a coordinator can start while it is down.
	provider atomic.Pointer[oidc.Provider]
}

// A session is who has signed in. It lasts only while Allow still has the entry that let them in.
type session struct{ Name, AllowedAs string }

// An attempt ties the provider's reply to the browser that began to sign in. Query is the console's own.
type attempt struct{ State, Nonce, Verifier, Query string }

func (s *Server) mountSignIn(config SignInConfig) {
	s.signIn = &signIn{SignInConfig: config, server: s}
	s.Handle("GET /auth/sign-in", Public, s.signIn.begin)
	s.Handle("GET "+callbackPath, Public, s.signIn.finish)
	s.Handle("POST /auth/sign-out", Public, s.signIn.end)
	s.Handle("GET /auth/session", Public, func(w http.ResponseWriter, r *http.Request) error {
		name, _ := s.signIn.person(r)
		return WriteJSON(w, map[string]string{"name": name})
	})
}

// begin sends the browser to the provider.
func (in *signIn) begin(w http.ResponseWriter, r *http.Request) error {
	provider, err := in.discover(r.Context())
	if err != nil {
		return err
	}
	a := attempt{State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(), Query: r.URL.RawQuery}
	if err := in.setCookie(w, r, attemptCookie, a, attemptLife); err != nil {
		return Problemf(http.StatusRequestURITooLong, "this link is too long to sign in from: sign in from the console's first page, and then open it")
	}
	target := in.client(provider, r).AuthCodeURL(a.State, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier))
	http.Redirect(w, r, target, http.StatusSeeOther)
	return nil
}

// finish takes the provider's reply, starts a session, and sends the browser back to the console.
func (in *signIn) finish(w http.ResponseWriter, r *http.Request) error {
	var a attempt
	reply := r.URL.Query()
	if !in.readCookie(r, attemptCookie, &a, attemptLife) || reply.Get("state") != a.State {
		return Problemf(http.StatusUnauthorized, "this sign-in has expired, or began in another browser: open the console and sign in again")
	}
	clearCookie(w, attemptCookie)
	if reply.Has("error") {
		return Problemf(http.StatusUnauthorized, "the provider refused the sign-in: %s", cmp.Or(reply.Get("error_description"), reply.Get("error")))
	}
	provider, err := in.discover(r.Context())
	if err != nil {
		return err
	}
	person, err := in.redeem(provider, r, a)
	if err != nil {
		return Problemf(http.StatusUnauthorized, "the provider's reply is not valid: %v; if signing in again does not help, check the coordinator's --oidc flags", err)
	}
	name, allowed := cmp.Or(person.address, person.subject), slices.IndexFunc(in.Allow, person.matches)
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

// A profile is what the provider says of a person.
type profile struct {
	subject string
	// address is in lower case. It is empty unless it is verified, since anyone can claim one that is not.
	address string
	groups  []string
}

// UnmarshalJSON adds the claims of an ID token, or of the user info. An address counts only if the same claims verify it.
func (p *profile) UnmarshalJSON(text []byte) error {
	// A struct would also take "Email" or "Groups", which are other claims, and may be ones that people set for themselves.
	var claims map[string]any
	if err := json.Unmarshal(text, &claims); err != nil {
		return err
	}
	if claims["sub"] != p.subject {
		return errors.New("its claims name more than one subject")
	}
	// Some providers quote email_verified, and do not put a single group in a list.
	if verified := claims["email_verified"]; verified == true || verified == "true" {
		address, _ := claims["email"].(string)
		p.address = cmp.Or(p.address, lowerASCII(address))
	}
	groups, _ := claims["groups"].([]any)
	for _, group := range append(groups, claims["groups"]) {
		if name, ok := group.(string); ok {
			p.groups = append(p.groups, name)
		}
	}
	return nil
}

// matches reports whether an entry of Allow covers the person. An entry with an @ matches only an address and
// never a group, since a provider may let people name groups as they like.
func (p *profile) matches(entry string) bool {
	if strings.Contains(entry, "@") {
		return lowerASCII(entry) == p.address
	}
	return entry == "*" || slices.Contains(p.groups, entry)
}

// lowerASCII leaves other letters alone. Some, such as the Kelvin sign, would turn into a letter of another's address.
func lowerASCII(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
}

// redeem exchanges the code in the provider's reply for an ID token, and checks that.
func (in *signIn) redeem(provider *oidc.Provider, r *http.Request, a attempt) (person profile, err error) {
	ctx := withProviderClient(r.Context())
	tokens, err := in.client(provider, r).Exchange(ctx, r.URL.Query().Get("code"), oauth2.VerifierOption(a.Verifier))
	if err != nil {
		return person, err
	}
	text, _ := tokens.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: in.ClientID}).Verify(ctx, text)
	if err != nil {
		return person, err
	}
	if id.Nonce != a.Nonce {
		return person, errors.New("its ID token is for another sign-in")
	}
	// The library asks only that the audience includes this client. A token that names others
	// too may be theirs, so azp must then say that it was issued to this one.
	var claims map[string]any
	if err := id.Claims(&claims); err != nil {
		return person, err
	}
	party, named := claims["azp"]
	if named && party != in.ClientID || !named && len(slices.Compact(id.Audience)) > 1 {
		return person, errors.New("its ID token may have been issued to another client")
	}
	person.subject = id.Subject
	if err := id.Claims(&person); err != nil {
		return person, err
	}
	if person.address != "" && person.groups != nil || provider.UserInfoEndpoint() == "" {
		return person, nil
	}
	// The standard lets a provider leave these claims out of the ID token.
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil && slices.ContainsFunc(in.Allow, person.matches) {
		// More claims could only add to who is allowed, and some providers refuse this call.
		in.server.log.Debug("the provider gave no user info", "error", err)
		return person, nil
	} else if err != nil {
		return person, fmt.Errorf("its ID token has no group or verified address that is allowed, and its user info cannot be read: %w", err)
	}
	if info.Subject != id.Subject {
		return person, errors.New("it describes another person than its ID token")
	}
	return person, info.Claims(&person)
}

func withProviderClient(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout, Transport: privateTransport{}})
}

func (in *signIn) discover(ctx context.Context) (*oidc.Provider, error) {
	provider := in.provider.Load()
	if provider != nil {
		return provider, nil
	}
	provider, err := oidc.NewProvider(withProviderClient(ctx), in.Issuer)
	if err != nil {
		return nil, Problemf(http.StatusBadGateway, "the coordinator cannot use the provider at --oidc-issuer: %.200s", err)
	}
	in.provider.Store(provider)
	return provider, nil
}

func (in *signIn) client(provider *oidc.Provider, r *http.Request) *oauth2.Config {
	return &oauth2.Config{
		ClientID: in.ClientID, ClientSecret: in.ClientSecret, Endpoint: provider.Endpoint(),
		RedirectURL: in.callbackURL(r), Scopes: append([]string{oidc.ScopeOpenID}, in.Scopes...),
	}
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

package pki

import (
	"crypto/x509"
	"testing"
	"time"
)

// A coordinator that has not yet read of a join renews the identity that the join replaced.
func TestARenewalDoesNotMoveAnIdentityPastAJoin(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := Init(t.TempDir())
	check(err)
	coordinator, err := Load(authority.Path(Coordinator))
	check(err)
	template := branchTemplate("york", time.Hour)
	template.NotBefore = template.NotBefore.Add(-time.Hour)
	cert, _, err := authority.certify(template)
	check(err)
	renewedBefore := branchTemplate("york", time.Hour)
	renewedBefore.Subject.SerialNumber = Serial(cert)
	if !PredatesJoin(renewedBefore, time.Now().Add(-time.Minute).UnixNano()) {
		t.Error("a renewal by an earlier release lets it in")
	}
	for range 2 {
		grant, err := coordinator.Certify(cert, "york", Serial(cert), time.Hour)
		check(err)
		cert, err = x509.ParseCertificate(grant.Certificate)
		check(err)
		for ago, want := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
			if PredatesJoin(cert, time.Now().Add(-ago).UnixNano()) != want {
				t.Errorf("a join of %s ago should replace it: %t", ago, want)
			}
		}
	}
}

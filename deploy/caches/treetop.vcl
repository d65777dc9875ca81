# Optional. A fetch counts under the URL that its client asked for, even if your vcl_recv changes
# req.url or the Host header. With this it also does when Varnish stops before the request has ended.
# Include it before your own subroutines.
import std;

sub vcl_recv {
    set req.http.Treetop-Host = req.http.Host;
    set req.http.Treetop-URL = req.url;
}

sub treetop_unset {
    unset bereq.http.Treetop-Host;
    unset bereq.http.Treetop-URL;
}

sub vcl_backend_fetch {
    std.log("treetop_host:" + bereq.http.Treetop-Host);
    std.log("treetop_url:" + bereq.http.Treetop-URL);
    call treetop_unset;
}

sub vcl_pipe {
    call treetop_unset;
}

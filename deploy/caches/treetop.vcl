# Needed only if your vcl_recv changes req.url or the Host header. Include it before your own
# subroutines. A fetch then counts under the URL that the client asked for, like its request, and
# not under the changed one.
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

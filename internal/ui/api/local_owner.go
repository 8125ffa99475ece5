package api

import (
	"net"
	"net/http"
	"net/netip"

	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// RequireLocalOwner serves handler to the clients on this host that present token. It is meant for a listener without HTTPS.
func RequireLocalOwner(token string, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := netip.ParseAddrPort(request.RemoteAddr) // an invalid address equals no other
		local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		switch {
		case !peer.Addr().IsLoopback() && peer.Addr().Unmap() != local.AddrPort().Addr().Unmap():
			httpserver.WriteProblem(writer, http.StatusForbidden, "forbidden", "this address has no HTTPS, so it serves this operation only to clients on the same computer")
		case !isSameToken(getBearerToken(request), token):
			writeUnauthorized(writer)
		default:
			defer httpserver.ReserveConnection(request)()
			handler.ServeHTTP(writer, request)
		}
	})
}

package daemon

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

// endpoint is a listener and the address by which others reach it.
type endpoint struct {
	net.Listener
	port, advertised string
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,252}$`)

func validHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && !ip.IsUnspecified() || err != nil && hostPattern.MatchString(host)
}

func checkAddress(flag, addr string) error {
	host, port, _ := net.SplitHostPort(addr)
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || !validHost(host) {
		return fmt.Errorf("--%s: %q is not a HOST:PORT that can be dialled", flag, addr)
	}
	return nil
}

// portSettings are those of one port, each with the name of its flag.
type portSettings struct{ flag, addr, advertiseFlag, advertised string }

// ports returns the settings for clients, peers and HTTP.
func (c *Config) ports() [3]portSettings {
	return [3]portSettings{
		{"listen", c.Listen, "advertise-client", c.AdvertiseClient},
		{"peer-listen", c.PeerListen, "advertise-peer", c.AdvertisePeer},
		{"http-listen", c.HTTPListen, "advertise-http", c.AdvertiseHTTP},
	}
}

// resolve returns where to listen and the host to advertise, if that is safe.
func (c *Config) resolve(p portSettings) (local *net.TCPAddr, host string, err error) {
	flag, addr := p.flag, p.addr
	local, err = net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, "", fmt.Errorf("--%s: %w", flag, err)
	}
	host, _, _ = net.SplitHostPort(addr)
	host = cmp.Or(c.Advertise, host)
	switch {
	case !local.IP.IsLoopback() && c.Keys == "":
		err = fmt.Errorf(`--%s: %q is beyond loopback, which needs passwords and encrypted links: make them with "waypoint keys DIR", and pass --keys DIR`, flag, addr)
	case p.advertised != "":
		err = checkAddress(p.advertiseFlag, p.advertised)
	case c.Advertise != "" && !validHost(host):
		err = fmt.Errorf("--advertise: %q is not a host name or IP address; to give a port too, use --%s", host, p.advertiseFlag)
	case !validHost(host):
		err = fmt.Errorf("--%s: %q is every interface, so say how others reach this node, with --advertise HOST", flag, addr)
	}
	return local, host, err
}

// advertised returns what each port of sound settings would advertise, or nothing for
// one that the system is to choose.
func (c *Config) advertised() (all [3]string) {
	for i, p := range c.ports() {
		if local, host, _ := c.resolve(p); local != nil && (p.advertised != "" || local.Port != 0) {
			all[i] = cmp.Or(p.advertised, net.JoinHostPort(host, strconv.Itoa(local.Port)))
		}
	}
	return all
}

func (c *Config) listen(p portSettings) (endpoint, error) {
	local, host, err := c.resolve(p)
	if err != nil {
		return endpoint{}, err
	}
	l, err := net.ListenTCP("tcp", local)
	if err != nil {
		return endpoint{}, fmt.Errorf("--%s: %w", p.flag, err)
	}
	port := strconv.Itoa(l.Addr().(*net.TCPAddr).Port)
	return endpoint{l, port, cmp.Or(p.advertised, net.JoinHostPort(host, port))}, nil
}

// certificateHosts lists every name and address that a client might check for.
func (d *daemon) certificateHosts(hostname string) []string {
	hosts := append([]string{"localhost"}, d.cfg.TLSName...)
	if validHost(hostname) {
		hosts = append(hosts, hostname)
	}
	for _, e := range []endpoint{d.clients, d.web} {
		host, _, _ := net.SplitHostPort(e.advertised)
		hosts = append(hosts, host)
	}
	own, _ := net.InterfaceAddrs() // without them the advertised names still work
	for _, addr := range own {
		if network, ok := addr.(*net.IPNet); ok {
			hosts = append(hosts, network.IP.String())
		}
	}
	return hosts
}

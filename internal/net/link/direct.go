package link

import "github.com/vuhara/swarmnet/internal/net/radio"

// DirectFlag is set in the first byte of each packet between two handhelds. Their links belong to a second Layer on the
// same radio, which has Config.IsDirect, so that nothing mistakes them for links to drones.
const DirectFlag = 0x80

// SetDirectReceiver registers the function that Receive calls for each packet with DirectFlag. Without one they are ignored.
func (l *Layer) SetDirectReceiver(receive func(radio.Packet)) { l.receiveDirect = receive }

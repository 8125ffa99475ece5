package mesh

// Sample is the state of a process at one instant. Its receiver owns its maps.
type Sample struct {
	Counters    Counters           // exported as swarmnet_NAME_total
	Gauges      map[string]float64 // exported as swarmnet_NAME
	NotReady    string             // why the node cannot serve at present, or "" if it can
	Faults      map[string]string  // see Environment.Faults
	Limitations []string           // see Environment.Limitations
	Versions    Versions
	Unreadable  Counters // see Environment.Unreadable
}

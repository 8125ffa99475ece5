package scenario

// overrideSource is the file name that errors give for an override.
const overrideSource = "--set"

// LoadWithOverrides reads the scenario file at path, or the embedded scenario of that name if path is
// a bare name such as "peak" and no such file exists. Each override is KEY=VALUE, with a key such as
// drones[0].count and a value in YAML. Overrides merge like a file that extends the scenario.
func LoadWithOverrides(path string, overrides []string) (*Scenario, error) {
	return buildScenario(func(s *Scenario) error {
		err := s.mergeReference(openFile, "", path, nil)
		for index := 0; err == nil && index < len(overrides); index++ {
			err = s.newDecoder(overrideSource).DecodeOverride(overrides[index], s)
		}
		return err
	})
}

package service

// PostFault sets the handheld's fault name to detail, or ends it if detail is empty. It may be called on any goroutine.
func (h *Handheld) PostFault(name, detail string) {
	h.service.config.Loop.Post(func() { h.member.Environment.SetFault(name, detail) })
}

package tak

import (
	"cmp"
	"encoding/xml"
	"time"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const rootContactGroup = "RootContactGroup"

// chatRoom is the conversation of a GeoChat event. memberUID is the recipient that its chatgrp element lists.
type chatRoom struct{ id, name, parent, memberUID string }

var allHandsRoom = chatRoom{allChatRooms, allChatRooms, rootContactGroup, allChatRooms}

// getRoom returns the room of channel, or that of the device itself if channel is empty.
func (s *session) getRoom(channel string) chatRoom {
	self, current := s.handheld.GetContact(), s.device.Load()
	deviceUID := cmp.Or(current.uid, getUID(self))
	switch channel {
	case message.AllHands:
		return allHandsRoom
	case "":
		return chatRoom{deviceUID, self.Callsign, rootContactGroup, deviceUID}
	}
	return chatRoom{current.teamColor, current.teamColor, "TeamGroups", deviceUID}
}

// reachesSenderInRoom reports whether a reply in the room of channel reaches sender and stays within channel. A device has
// only one team room, that of its rescuer's present team.
func (s *session) reachesSenderInRoom(sender roster.Contact, channel string) bool {
	team := identity.FoldCallsign(s.handheld.GetContact().Team)
	return channel == "" || channel == message.AllHands || identity.FoldCallsign(channel) == team && identity.FoldCallsign(sender.Team) == team
}

func newChatHeader(sender roster.Contact, room chatRoom, messageID string) *chat {
	header := &chat{ID: room.id, Room: room.name, Parent: room.parent, IsGroupOwner: "false", MessageID: messageID, SenderCallsign: formatName(sender)}
	for _, pair := range [][2]string{{"uid0", getUID(sender)}, {"uid1", room.memberUID}, {"id", room.id}} {
		header.Group.Attributes = append(header.Group.Attributes, xml.Attr{Name: xml.Name{Local: pair[0]}, Value: pair[1]})
	}
	return header
}

func newChat(sender roster.Contact, room chatRoom, messageID, text string, at time.Time) *event {
	outgoing := newEvent("GeoChat."+getUID(sender)+"."+room.id+"."+messageID, typeChat, nil, at, max(0, time.Since(at))+eventLifetime)
	outgoing.Detail.Chat = newChatHeader(sender, room, messageID)
	outgoing.Detail.Link.value = newLink(sender)
	outgoing.Detail.Remarks.value = remarks{Source: "BAO.F.ATAK." + getUID(sender), SourceID: getUID(sender), To: room.id, Time: formatTime(at), Text: text}
	return outgoing
}

func (s *session) newReceipt(recipient roster.Contact, messageID string) *event {
	outgoing := newEvent(messageID, typeChatDelivered, nil, time.Now(), eventLifetime)
	outgoing.Detail.ChatReceipt = newChatHeader(recipient, s.getRoom(""), messageID)
	outgoing.Detail.Link.value = newLink(recipient)
	return outgoing
}

// newNotice returns text from the gateway itself, in the room that every device has.
func newNotice(messageID, text string) *event {
	return newChat(roster.Contact{Callsign: "swarmnet (only you see this)"}, allHandsRoom, messageID, text, time.Now())
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/vuhara/swarmnet/client"
)

// This example scans an image on the swarm of a running `swarmnet up`.
func Example() {
	ctx := context.Background()
	profile, err := client.LoadProfile()
	if err != nil {
		log.Fatal(err)
	}
	handheld, err := profile.FindHandheld(ctx, "")
	if err != nil {
		log.Fatal(err)
	}
	image, err := os.ReadFile("thermal.jpg")
	if err != nil {
		log.Fatal(err)
	}
	job, err := handheld.RunJob(ctx, client.JobRequest{Input: image})
	if err != nil {
		log.Fatal(err)
	}
	scan, isScanned := job.GetScan()
	if !isScanned {
		log.Fatal("not scanned: ", job.Explanation)
	}
	for _, detection := range scan.Detections {
		fmt.Printf("%.0f%% at (%.0f, %.0f)\n", 100*detection.Confidence, detection.XMin, detection.YMin)
	}
}

func ExampleHandheld_SendMessage() {
	ctx := context.Background()
	handheld := client.New(client.Endpoint{URL: os.Getenv("SWARMNET_API"), Token: os.Getenv("SWARMNET_TOKEN")}).GetHandheld("")
	sent, err := handheld.SendMessage(ctx, client.MessageRequest{
		To:      []string{client.AddressOwnTeam},
		Content: client.Content{Text: "Leave the building", Urgent: true},
	})
	if err != nil {
		log.Fatal(err)
	}
	sent, err = handheld.AwaitMessage(ctx, sent.ID, client.MessageStored)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("not yet received by", sent.Undelivered)
}

func ExampleHandheld_FollowInbox() {
	handheld := client.New(client.Endpoint{URL: os.Getenv("SWARMNET_API"), Token: os.Getenv("SWARMNET_TOKEN")}).GetHandheld("")
	for delivery, err := range handheld.FollowInbox(context.Background(), 0) {
		if errors.Is(err, client.ErrInboxGap) {
			continue
		}
		if err != nil {
			log.Fatal(err)
		}
		if mayday, ok := delivery.Decode().(*client.Mayday); ok && !mayday.Cancel {
			fmt.Println("mayday from", delivery.From.Callsign, "at", mayday.Position)
		}
	}
}

func ExampleJob_GetScan() {
	scanned := client.Job{State: client.JobSucceeded, Result: []byte(`{"width":640,"height":512,"detections":[]}`)}
	refused := client.Job{State: client.JobRefused}
	photo := client.Job{State: client.JobSucceeded, Finding: client.FindingNotScanned, Result: []byte(`{"verdict":"not_thermal","detections":[]}`)}
	for _, job := range []client.Job{scanned, refused, photo} {
		scan, isScanned := job.GetScan()
		fmt.Println(isScanned, len(scan.Detections))
	}
	// Output:
	// true 0
	// false 0
	// false 0
}

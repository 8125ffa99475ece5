# The rescuer page omitted alarms that followed earlier ones

The pages tester, a model, found these three bugs with Chromium and the real binary.

| How it showed | Cause | Fix |
|---|---|---|
| Once the post had acknowledged a likely finding that the rescuer had not opened, later ones got a banner but no chime | The alarm's ID changed only when the rescuer opened an unhandled finding, and each ID sounds once | The ID includes the cursor at which the banner appeared |
| A reopened mayday sounded nothing, and its next end got no banner | Both notices had IDs that the rescuer had already dismissed | Both IDs name the latest closure that an action has reversed. The banner also shows that action's text |
| Of two open maydays of one sender, only one was shown | `listEmergencies` kept one incident for each address | It keeps every open one |

I rejected forgetting an alarm's ID when the alarm ends. The console shares that code, and its limit of one chime in 30 s depends on it.

**Cost.** A closure that loses to a simultaneous action of another post sounds the siren once more, even if the page never showed the mayday as closed. The actions do not record their order of arrival.

**Tests.** The first three of `test/interop/alarms.test.js` fail without the fixes.

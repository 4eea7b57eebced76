# Checking lossy cities from outside

The outside checker drew only clean links, and excused everything above 2% loss. The contract now owes video over links that
lose 20%, so it draws *rough* cities: mixed link qualities from launch, hubs, and uneven demand.

## Does the limit on unasked changes hold on lossy links?

`audit` judges it only while no link is lossy, so a mesh with any `link_loss` is never judged. The contract says "while nothing
fails" for this limit, and "while nothing fails or is lost" elsewhere. The checker takes that difference at its word, under a
clause of its own.

At 7266fea, 4 of 12 rough cities of 80 relays broke it, one of them with no event at all. It looked like a reading that the system
could not meet. At ca3a345, with repairs sent ahead of need, none of 24 broke it, so the stricter reading stayed.

## What a coded packet proves

The record gives a coded packet's block but not its coefficients. Counting coded packets against holes block by block is wrong when
blocks overlap. The checker keeps the blocks as equations in echelon form, which is exact for a code whose coefficients never cancel,
and a test holds that against the rank of real matrices.

## Where the checker was wrong

| It blamed | Why that was wrong |
|---|---|
| A new head-end for encoding whole layers under a thin plan | It runs no epoch until it reaches the air. |
| A run for counting while a relay was dark | The break was dated back later; nobody could have known of it. The darkness still counts. |
| `/status` for showing a resumed relay as lit for 0.1 s | The relay had not yet had the time to report. |
| Viewers' pictures for not being the head-end's | Two keyframes 0.07 s apart differed by 21 bytes, and it took one for the other. |

## What only the checker saw

`audit` passed each of these. The air judged a frame's last slot by the next frame's events. A layer that grew five- or sixfold was
left out of the pictures until the next keyframe, even at the gateway. Each relay spent 23 ms building its code's tables at its first
loss, which slowed the air for 200 relays to 0.89 of real time.

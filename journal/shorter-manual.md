# A shorter manual

The aim was two thirds of the words, with no fact lost. The pages were already terse, so wording alone gave little. They were reordered to begin with what an operator does, and came to about three quarters.
The rules below left the manual, because they describe a branch of the code and the command prints its decision anyway. They still hold.

## Sources

- An alpha channel is unused if a film's first 300 pictures and seven later places are wholly transparent. The log says so.
- A file loops when its longer track ends, and counts as silent while its storage hangs. MJPEG plays at the rate at which it comes. Every source but the built-in picture has a sound track.
- ffmpeg sends no sound until it has the next picture, for up to 10 s, which is why slides lag.
- In HLS no segment is played twice, an error page counts as a missing segment, and a film waits while its playlist cannot be had. A master whose picture or sound was away is opened again when that returns.
- A head-end knows a later start from a note in its state folder.

## Importing

- Brackets are a remark if they follow other sites too, or the neighbour lists the link in turn. Spaces part neighbours only if all have digits or all are ids. An id among other words stops the import.
- A column that only its values mark as a status counts where the others are blank. A flag that is false throughout is left unread.
- A clause is about its last noun. `no uplink`, "Supernode 1" and "Uplink: 5 GHz link" make no gateway, "WiFi + Fiber" makes no cable, and `Wireless LAN` is radio.
- `x` and `y` with no unit stop the import if they could well be Web Mercator.
- A blank row from the other end of a measured link is no second radio. A line with no fields is whatever the other lines between its sites say.
- Of two sites in service with one id, neither is renamed if a link names it.

## Video and viewers

- One to five default layers take 28, 29, 56, 30 and 58 million samples a second to decode.
- A viewer server writes every 0.165 s from 200 connections, and every 0.2 s from 5,000. A connection that has given up takes no turn, and a new run lets a dead relay's viewers go at once.

## Running

- The air waits at frame 0 for a plan and every relay. What a full disk or a deletion has left of a record is moved like a whole one, and a link named `DIR.1` is not followed.
- A controller or head-end that cannot use its folder or port, or a cable that is cut, also joins later. Each host keeps its roles' numbers in whatever order `setup` is given it.
- A server's failure is a `kill`, after a `pause` if a signal stopped it. Only an action on a controller whose disk is awaited waits for that, with those after it.
- A name is looked for every second until it is first found. A new recorder that has not joined in 30 s is replaced, and the page's warning ends once one has worked for 10 s. After a power cut the next run removes temporary files.

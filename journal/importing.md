# Importing: decide, and say so

**The problem.** A mesh needs gateways, radio links, positions and access points. No real file that we tried has
all four. NYC Mesh's tables mark 5 supernodes among 954 sites, and 72 of their 1,094 links are cable, VPN or
60 GHz. Freifunk's "gateways" are servers in a data centre. Ninux's graph has neither a position nor a gateway.

**Refuse or decide?** Refusing until each gap is filled by an option would have stopped all three files on the
first try. So the importer decides wherever a decision can be stated in one line and overridden, and prints it.
It stops only where either reading would give a plausible, wrong mesh: a link to an id that two sites share,
`1,700` as metres, unquoted decimal commas, a grid in metres posing as degrees.

| question | options | chosen, and why |
|---|---|---|
| Links off the channel | Keep them as radio; drop them; drop them and make a gateway where each lands | The last, one gateway for each part. As radio they would spend airtime and spread interference over kilometres. On NYC Mesh it adds 26 gateways, and 791 sites have a path. It is optimistic where the cable starts at a site that is itself fed by radio. |
| Links or range | The file's links; links from a range | The file's. On NYC Mesh a 400 m range invents 7,402 links, and yet joins only 263 sites. |
| No positions | Invent them and let them interfere; let only the two-link rule apply | The two-link rule, called optimistic in the summary. Invented distances would make the floor depend on a drawing. Ninux gets floor 5, which is an upper bound. |
| A site with no position | Drop it; put it amid its neighbours | Amid its neighbours, since dropping it cuts off all behind it. |
| Far-off | A fixed radius; 10 times the median distance, unless it has company within 5 km | The second. The Munich file has a linked pair of nodes 180 km out, which any radius that suits a city would lose. |

**Wrong guess.** We took a meshviewer link with quality 0 in one direction for a one-way link. The collector's
source (Yanic) shows that 0 means that this end has not reported, and the sample's VPN links look the same. Only
0 in both directions drops a link.

**What resaving the files found.** Each sample was rewritten in 20 to 68 ways, as spreadsheets and people do.
Five gave a different mesh: a totals row became a relay; `1.700` beside a decimal comma became 1.7 m; ids became
`1.0`; an id with an emoji was replaced; and with trailing minus signs no position was readable, so the importer
fell back to a sketch. The last was the lesson: a fallback meant for files *without* positions also hid files
whose positions it *could not read*. Now it stops if most positions are unreadable.

**EMANE.** Its loader knows only the nodes that a schedule names, and its schema leaves undefined frames idle, so
relays that do not send in a frame are listed as receivers. Schedules for 60, 900 and 9,000 relays passed libxml2
against the structure and patterns of EMANE's `tdmaschedule.xsd`. EMANE itself was not run.

## Second round: a wrong mesh is worse than a question

**The problem.** About twenty community maps showed that deciding aloud fails when the decision is absurd. A map whose
links are all of type `other` became a city of gateways at 6 Mbps, and a Terragraph file became relays with no link.
Each printed its notes and exited 0. The shared cause was that a reader could understand nothing and still succeed.
So three checks now stand behind all readers: a file's links must have ends, some radio link must survive, and a file of
sites without positions needs links. Each refusal lists the headings found or where the links went.

| question | options | chosen, and why |
|---|---|---|
| An unknown status | In service, as before; out of service; stop | Stop, if other statuses in the file are known. NYC Mesh's list has "Interested", "No Reply" and "Installation Scheduled" beside "Installed", so no vocabulary will be complete, and either default makes a plausible wrong city. If none is known the column is likely something else, such as a US state. |
| A blank status | In service; out of service | In service if it has a link. NYC Mesh leaves it blank for applicants, but a spreadsheet that marks only what is broken leaves it blank for the rest. |
| ETX to loss | 1 - 1/ETX; 1 - 1/sqrt(ETX) | The root. ETX is 1/(LQ x NLQ), and our links lose packets one way at a time. The first would turn a link of 11% each way (ETX 1.26) into 21%, past the limit of a usable link. |
| LQ and NLQ differ | Their mean; the worse | The worse. Links are symmetric here, and either end may become the parent. |
| A measure's scale | From each value; from the whole file | The file. A cost of 4096 is a dead link in Ninux's graph, and an ETX of 4 in one that counts from 1024. |
| A next hop that is no listed node | Always a tunnel; never | A tunnel, unless it is a link's interface address or no next hop in the file names a roof. Some firmware reports an interface name there, and every node would be a gateway. An excerpt of a map still gets too many: 12 of the Munich sample's 15 relays. |
| A KMZ of empty tags | Parse as a stream; count marks first | Count `<`, `=` and `,` before parsing. A stream would bound the memory, but still spend the time on 64 million tags. |

These were reasoned from the files, and only the chosen options were built.

**Resaving again** (11 samples, 530 variants) found full-width letters in a role, a full stop after an id, ids written as
`1.20E+02`, a cost of `1 024` read as degrees and minutes, and a links file with only a header, for which 7,402 links
were invented from the range. All are mended. A cost written `1,024` is still read as an ETX of 1.024, which adds
1.2% of loss: it cannot be told from a decimal comma.

**EMANE's defaults.** The first export kept 83 microsecond slots and gave no path loss, so EMANE delivered next to nothing. The
defaults are now those reported to work in EMANE 1.5.3: 10 ms slots and a path loss for each link. A link's loss needs a known
curve, so the export brings a straight one. Neither Debian, conda-forge nor PyPI offered EMANE, so these files have not been run in it.

## Third round: one reader for every list

**The problem.** Six more maps gave plausible wrong meshes: a dead link kept, a cable taken for radio, 10,206 links made up for a
city that listed 913 inside its nodes. Each format had its own list of keys, and nothing said which fields had been passed over.
Six more keys would have mended six files.

Now every format gives flat rows, whose headings are paths, and one reader decides what each heading means for a whole list. Seeing
the whole column is what makes guessing safe: `up` is a flag only if it holds yes and no, and `location` a position only if it holds pairs.

| question | options | chosen, and why |
|---|---|---|
| Pointing at records | JSONPath or JMESPath; dotted keys | Dotted keys. They are what the summary prints, and a table's heading is the same thing. Nobody needed a filter. |
| An unusual heading whose values say `gateway` or `planned` | List it as unread; read it | Read it. A wrong gateway with a true note is still a wrong mesh. |
| An unread field whose values are sites' ids | Read it as links; stop | Stop, and only where links would be made up. It may be `nearest_hub`. Numbers are no evidence: `floors` names sites 1 to 20. |
| `is_alive` false on every link | Drop them all; leave it unread | Unread. We expect that of a topology that has been planned but not run, and such files imported before. |
| Link types 1 and 2 | Radio, with a note; stop | Stop, as for strange statuses. Only Terragraph's numbers are known. |

Only the chosen options were built. The spellings in the tests are made up, and no new real map was tried.

**Wrong guesses.** The first version took devices listed inside sites for the sites, and `host.name` for a hostname, which would have
published a person's name. It also dropped `location.lat` when a drawing's `x` and `y` stood beside it. Comparing it with 0.2.0 on odd
files found the first two. An object keyed by ids makes a heading for each id, and scanning all rows for each did not finish in 100 s
on 30,000 sites; each heading now keeps the numbers of its own rows.

**Speed.** On `benchmarks/import_speed.py`, 0.2.0 took 27 s from CSV, 25 s from JSON and 57 s from GeoJSON, and c75d19f takes 12, 18 and 13 s
(medians of three). Parsing empty cells as angles, and two tree searches for each line, were the largest costs. Holding whole lists
costs half as much memory again: 0.6 to 0.9 GB for that city.

**Resaving** 16 samples, a mesh and a scenario among them, found no crash. A NUL after an id renamed the site, which is mended.
With no gateway marked, the order of the records still decides between two equally central sites. `NaN` in JSON is refused at its place.

## Fourth round: daemons' dumps, and backhaul

**The problem.** Files from olsrd, olsrd2, batman-adv and UISP gave wrong meshes with exit 0, and dropping fibre made `explain` name a weakness that
the map lacks. The formats were learnt from the sources of olsrd, OONF, LibreMesh and netdiff, and from NYC Mesh's types for UISP. The tests' files are
made up, and no dump from a running router was tried. Only the chosen options were built.

| question | options | chosen, and why |
|---|---|---|
| olsrd's `links` and `topology` | Join them; ask; read `topology` | `topology`. `links` join interfaces, and `mid` leaves out the answering router's own, so joining them can make that router twice. |
| One router, several names | Aliases in each reader; one step after all files | One step. `mid`, `secondary`, `local_addresses` and `dualstack_id` are the same fact, and it may come in a later file. An address that two routers claim names neither. |
| IPv4 and IPv6 | Merge by `dualstack_id`; keep IPv4 | Merge where that pairs a whole graph, keep IPv4 where the degrees agree, and otherwise ask. Merging alone would join the two copies at the answering router and hide the doubling. |
| A doubtful scale | Print a guess; stop | Stop. Both wrong guesses had been printed. |
| No stated capacity | Refuse; a figure for each type; one figure | 100 Mbps, marked `assumed`. NYC Mesh states none for its 72 links. Any likely figure is far above the stream's 6 Mbps, so a table by type would change no plan. |
| Two cables between two sites | Their sum; the faster | The faster. Two rows are as often one link listed from both ends. |
| A radio link's capacity | Turn it into loss; drop slow links; name them | Name them. The model has one rate on the air, and a slow link is not a lossy one. |
| `--over-ip` | Now; when video crosses backhaul | Later. Today every roof would be its own stand-in, and every plan would promise 6 Mbps. |

**Wrong guesses.** We took a row whose cells are usual headings for the start of a second table, but `Site A,Site B` is a link. It now takes the
table's own end headings, a position's, or a gap before it. We also took all of a list's `localIP` values for one router, which is wrong for several
routers' answers put in one list.

## The rules in 0.5.0

| Format | Sites | Links |
|---|---|---|
| CSV | Rows with a position | Rows with two ends, or a `WKT` line |
| GeoJSON (WGS 84), KML, KMZ | Points | Lines that end within 25 m of sites, or features with two ends |
| NetJSON, as from olsrd, olsrd2, Babel or batman-adv | `nodes` | `links`, whose cost gives the loss |
| olsrd's jsoninfo or txtinfo | The routers in `topology`, with their other addresses from `mid`. One that announces a default route is a gateway. | `topology` |
| `batadv-vis -f jsondoc` | `vis` | Each router's neighbours |
| Freifunk `meshviewer.json` | `nodes` | `links` |
| AREDN `sysinfo`, a file for each node or one list | Each node | `link_info` |
| LibreMesh `nodes_and_links`, `node_info` and `wifi_links_info` | Each host | Its `links` |
| Other JSON, such as Terragraph's or UISP's | Records at any depth | Records, pairs, or each site's neighbours |

Batman-adv's qualities may be 255 ÷ TQ. olsrd may count ETX in 1024ths, and Babel in 256ths. An infinite cost drops the link. A loss is a percentage if any is above 1. An unknown type of link is radio, and is named. Long bare digits in an id could be a serial or a phone number: the guess is printed, and `--long-ids` settles it.

A unit may stand in the value or in the heading (`speed_kbps`, `Latency (s)`). Without one, capacities are in Mbps, or in bits a second if they run to tens of millions. A backhaul link with no delay or loss in the files has none.

Of several backhaul links between two sites, the one that delivers most is kept, and a usable one always wins.

A link from a server with no position is not kept, and the roof where it lands is an ordinary gateway.

### When it stops to ask

| Cause | What settles it |
|---|---|
| Qualities or costs fit several scales, as marks from 1 to 5 do | `--scale N`, with a perfect link's figure, or `--scale 255/tq` |
| Capacities have no unit, and could be in kbps | `--capacity-unit` |
| Routers are listed by IPv4 and by IPv6, unpaired, and the two graphs differ | `--ip 4`, `--ip 6` or `--ip both` |
| Two lists could be the links | `--records links=PATH` |
| A CSV file has several tables | A file for each |
| Most links end at a status, join a site to itself, or miss the sites | `--column source=HEADING --column target=HEADING` |

### What it assumes

- Each link whose measured loss is overruled by a better radio between the same sites is named.
- Brackets after a neighbour are a remark if they describe a link, follow several sites, or follow a link that both ends list. So is prose, such as `(behind the school)`, unless some site's name has brackets. Otherwise `Oak (annex)` is a site of its own, and `--radio annex` says that it is not. Each choice is printed.
- If most links have a reading each way, a link with only one is dropped.
- A router's several addresses are one relay. Where its IPv4 and IPv6 graphs cannot be paired but have the same shape, the IPv4 one is read.
- A site with no believable position is put among its neighbours, or dropped.

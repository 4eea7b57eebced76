"""The page of `report`: the audience of a night, and how each of its runs went."""

from collections.abc import Iterator, Sequence

from lanterncast.model.terms import TERMS
from lanterncast.tools.audit import Audit
from lanterncast.tools.audit.report import as_sentence
from lanterncast.tools.web.report.audience import audience_sections, when
from lanterncast.tools.web.report.night import Night, Run
from lanterncast.tools.web.report.page import Html, counted, duration, glossary, page, section, table, tag
from lanterncast.tools.web.report.record import record_page, subtitle_of, verdict_section
from lanterncast.tools.web.report.starts import Starts

_LOST_LAYERS = (
    "The video that an access point had, and went on asking for, until it was back. Thinning counts, and"
    " darkness does not."
)


class Chapter(Run):
    """A run with its own sections, so that its audit can be let go."""

    def __init__(self, name: str, audit: Audit) -> None:
        super().__init__(name, audit)
        starts = Starts(audit)
        self.report = starts.report()
        self.subtitle, self.details = subtitle_of(audit), record_page(audit, self.report, starts.spells)


def gravest(night: Night[Chapter]) -> Chapter:
    """The run whose verdict is the night's."""
    return min(
        night.runs,
        key=lambda run: (run.report.ok, not run.report.not_shown, run.report.all_kept, run.report.whole),
    )


def night_page(night: Night[Chapter], left_out: Sequence[str] = ()) -> str:
    """`left_out` says why each record that is no part of the night could not be used."""
    first, names = night.runs[0], dict.fromkeys(run.mesh_name for run in night.runs)
    if night.runs[1:] or left_out:
        subtitle = f"{duration(sum(run.seconds for run in night.runs))} in {counted(len(night.runs), 'run')}"
        sections = [_overview(night, left_out), *audience_sections(night), *_chapters(night)]
    else:
        subtitle, sections = (
            first.subtitle,
            [verdict_section(first.report), *audience_sections(night), first.details],
        )
    terms = glossary(*(term for term in TERMS if term != "short"), lost_layers=_LOST_LAYERS)
    sections.append(section("What the words mean", "", terms))
    return page(", ".join(names), f"{subtitle}; {when(night)}", sections)


def _overview(night: Night[Chapter], left_out: Sequence[str]) -> Html:
    rows = (
        (
            run.name,
            f"{run.began_at:%-d %b %H:%M:%S}" if run.began_at else "not on record",
            duration(run.seconds),
            f"{run.peak:,}",
            run.report.dark_words,
            run.report.verdict,
        )
        for run in night.runs
    )
    note = "No promise and no figure covers the time between runs."
    note += f" That was {duration(night.off_air_s)}, launches included." * bool(night.off_air_s)
    return section(
        gravest(night).report.verdict,
        note,
        *(tag("p", as_sentence(f"left out: {why}"), class_="caveat") for why in left_out),
        table(("Record", "Began", "Lasted", "Peak audience", "Dark", "Verdict"), rows),
    )


def _chapters(night: Night[Chapter]) -> Iterator[Html]:
    for run in night.runs:
        summary = tag("summary", tag("b", run.name), f" {run.subtitle}")
        yield tag(
            "details",
            summary,
            verdict_section(run.report),
            run.details,
            **({} if run.report.ok else {"open": ""}),
        )

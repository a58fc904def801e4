"""A phrase matches an e-mail as a mail program on a desktop shows it."""

from email.message import EmailMessage

import pytest

pytestmark = pytest.mark.xdist_group("email_links_and_styles")

SENTENCE = "It accepts the terms without any reservation"
SPANS = '<span class="Row">100</span><span class="Row">30 days</span>'


@pytest.fixture
def load_bodies(load_file, tmp_path):
    def load(**bodies):
        message = EmailMessage()
        message["Subject"] = "Offer"
        for subtype, body in bodies.items():
            message.add_alternative(body, subtype=subtype)
        (path := tmp_path / "offer.eml").write_bytes(message.as_bytes())
        return load_file(path)

    return load


@pytest.mark.parametrize(
    ("link", "has_html", "is_skipped"),
    [
        ("<https://example.com/a>", False, True),
        ("\n<https://example.com/a>\n", True, True),
        (" ( https://example.com/a ) [image: Blue logo]", False, True),
        (": https://example.com/a", True, True),
        (" [1]", True, True),
        (" https://example.com/a", False, False),
        (" [1]", False, False),
        (" (https://example.com/a is void)", False, False),
    ],
)
def test_phrase_matches_once_with_or_without_a_link(load_bodies, link, has_html, is_skipped):
    plain = SENTENCE.replace("terms", "terms" + link)
    document = load_bodies(plain=plain + ".", **{"html": f"<p>{SENTENCE}."} if has_html else {})
    counts = [
        document.client.count_passages({"document": document.id}, contains=[phrase])
        for phrase in (SENTENCE, plain, "any reservation")
    ]
    assert counts == [int(is_skipped), 1, 1]


def test_phrase_skips_a_link_at_the_start_of_a_passage(load_bodies):
    link = f"<https://example.com/?url={'x' * 730}>"
    document = load_bodies(plain=f"It {'hereby ' * 200}accepts the terms {link} without any reservation.")
    assert document.texts[-1].startswith(link)
    assert document.has_phrase("the terms without any reservation")


def test_phrase_skips_no_url_that_the_html_shows(load_bodies):
    text = "See https://example.com/a for details."
    assert not load_bodies(plain=text, html=f"<p>{text}").has_phrase("see for details")


@pytest.mark.parametrize(
    ("css", "html", "expected_text"),
    [
        ("@media screen { .Row { display: block } }", SPANS, "100 30 days"),
        ("@MEDIA print, all and (min-width:37.5em){ a{} .Row{display:block} }", SPANS, "100 30 days"),
        ("@media not print { @media screen { a {} } } .Row { display: block }", SPANS, "100 30 days"),
        ("@media only screen and (max-width: 600px) { .Row { display: block } }", SPANS, "10030 days"),
        ("@media (prefers-color-scheme: dark) { .Row { display: block } }", SPANS, "10030 days"),
        ("SPAN.Row { display: block }", SPANS, "100 30 days"),
        ("table > tbody > tr > td > span { display: block }", f"<table><tr><td>{SPANS}", "100 30 days"),
        ("table > tbody > tr > td > span { display: block }", f"<table><td>{SPANS}", "100 30 days"),
        ("table > tr > td > span { display: block }", f"<table><tr><td>{SPANS}", "10030 days"),
        ("div { display: flex; justify-content: space-between }", f"<div>{SPANS}</div>", "100 30 days"),
        ("div { display: flex } div { flex-direction: column }", f"<div>{SPANS}</div>", "100 30 days"),
        ("div { display: flex; gap: 0.5em }", f"<div>{SPANS}</div>", "100 30 days"),
        ("div { display: grid }", f"<div>{SPANS}</div>", "100 30 days"),
        ("div { display: grid }", f"<div><b>{SPANS}</b></div>", "10030 days"),
        ("div { display: flex; gap: 0 }", "<div><i>$</i><i>1,500</i><i>.00</i></div>", "$1,500.00"),
        ("", '100<span style="float: right">30 days</span>', "100 30 days"),
        (".old { text-decoration: line-through }", '<i class="old">30</i>60 days', "60 days\n\n30"),
        ("i { text-decoration: line-through } i { text-decoration: none }", "<i>3</i>0 days", "30 days"),
        (
            "p.fee i { text-decoration: line-through } .fee i:last-child { text-decoration: none }",
            '<p class="fee">It is <i>$400</i> a month',
            "It is $400 a month",
        ),
        (
            "i { text-decoration: line-through } a:hover { text-decoration: none }",
            "<i>3</i>0 days",
            "0 days\n\n3",
        ),
        (
            "*[x-apple-data-detectors] { text-decoration: none !important } :link { text-decoration: underline }"
            "i { text-decoration: line-through }",
            "<i>3</i>0 days",
            "0 days\n\n3",
        ),
        (
            "i { text-decoration: line-through } p > :last-child { text-decoration: none }",
            "<p><i>3</i>0",
            "30",
        ),
        (":is(del, i, s) ins { text-decoration: line-through }", "in <i>30</i> days", "in 30 days"),
        ("i { vertical-align: super }", "pay within <i>30</i> days", "pay within 30 days"),
        ("i { vertical-align: super }", "the rent<i>1</i> is due", "the rent is due\n\n1"),
        ("", '$500<i style="vertical-align: super">1</i> net', "$500 1 net"),
        ("", "&dollar;1&comma;000 in &Lstrok;&oacute;d&zacute;", "$1,000 in Łódź"),
        ("", "&amp;dollar; &dollar &unknown; &dollar<b>;</b>", "&dollar; &dollar &unknown; &dollar;"),
    ],
)
def test_html_has_the_words_that_a_browser_shows(load_bodies, css, html, expected_text):
    document = load_bodies(html=f"<style>{css}</style>{html}")
    assert "\n\n".join(document.texts) == f"Subject: Offer\n\n{expected_text}"

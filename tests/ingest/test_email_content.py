"""An e-mail's body is decoded as a mail program shows it, and no attachment can refuse it."""

import base64

import pytest

pytestmark = pytest.mark.xdist_group("email_content")

BODY = b"Content-Type: text/plain\n\nWe accept."
HTML, FLOWED = "text/html", "text/plain; format=flowed; delsp=yes"


def make_part(content_type, content, headers=""):
    return f"Content-Type: {content_type}\n{headers}\n".encode() + content


def make_multipart(subtype, *parts):
    content = b"".join(b"--outer\n" + part + b"\n" for part in parts) + b"--outer--\n"
    return make_part(f"multipart/{subtype}; boundary=outer", content)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "offer.eml"


@pytest.fixture
def load_part(cluster, read_document, path):
    """Returns the text after the header fields, and the diagnostics."""

    def load(part):
        path.write_bytes(b"Subject: Offer\n" + part)
        diagnostics = cluster.run_command("load", "--documents", path, check=False).stderr
        return "\n\n".join(read_document(path).texts).removeprefix("Subject: Offer").strip(), diagnostics

    return load


@pytest.mark.parametrize(
    ("label", "encoding", "text"),
    [
        ("Shift_JIS", "cp932", "①契約"),
        ("ks_c_5601-1987", "cp949", "똠방 계약"),
        ("gb2312", "gbk", "朱镕基"),
        ("iso-8859-9", "cp1254", "€500"),
    ],
)
def test_charset_includes_its_windows_extension(load_file, path, label, encoding, text):
    word = f"=?{label}?B?{base64.b64encode(text.encode(encoding)).decode()}?="
    headers = f"Subject: {word}\n {word}\nCc: a@example.com\nCc: b@example.com\n"
    path.write_bytes(make_part(f"text/plain; charset={label}", text.encode(encoding), headers))
    expected_text = f"Subject: {text}{text}\nCc: a@example.com\nCc: b@example.com\n\n{text}"
    assert "\n\n".join(load_file(path).texts) == expected_text


@pytest.mark.parametrize(
    ("content_type", "content", "expected_text"),
    [
        ("text/plain; charset=iso-2022-jp", "\x1b$B-!7@Ls\x1b(B", "①契約"),
        (HTML, "<meta charset=iso-2022-jp>\x1b$B7@Ls\x1b(B", "契約"),
        (HTML, "<p>Buyer&#146;s &#128;5</p>", "Buyer’s €5"),
        (HTML, "<p><![if !supportLists]>(a) <![endif]>pay<!--> now<!-- > x --></p>", "(a) pay now"),
        (HTML, "<center>Seller</center><section>Buyer</section>pays", "Seller\n\nBuyer\n\npays"),
        (HTML, "<p>It is <s>thirty</s><u>sixty</u> days.</p>", "It is sixty days.\n\nthirty"),
        (HTML, "<p>66 <sup>2</sup>/<sub>3</sub> <sup>r&eacute;s</sup></p>", "66 2/3 rés"),
        (HTML, "<ol start=4><li><p>pay<ol type=a><li>now</ol><li>go</ol>", "4. pay\n\na. now\n\n5. go"),
        (HTML, "<p>It is <s>100</s> <s>200</s> 300.</p>", "It is 300.\n\n100 200"),
        (HTML, "<p>may <span style='text-line-through:none'>not</span> go</p>", "may not go"),
        (HTML, "<p>may <span style='TEXT-DECORATION: line-through'>not</span> go</p>", "may go\n\nnot"),
        (HTML, "<p title='a<!b'>pay<script>a<!b</script><![endif]> now</p>", "pay now"),
        (
            HTML,
            "<p>The rent<sup>1</sup>, if due,<sup>2</sup> is <b>paid</b><sup>*</sup></p>",
            "The rent, if due, is paid\n\n1 2 *",
        ),
        (
            HTML,
            "<p>Rent (as defined)<sup>3</sup> of it<sup>4</sup> is</p>",
            "Rent (as defined) of it is\n\n3 4",
        ),
        (
            HTML,
            "<p>Holders of <sup>2</sup>/<sub>3</sub> and <sup>11</sup>/12</p>",
            "Holders of 2/3 and 11/12",
        ),
        (
            HTML,
            "<p>(1 + rate)<sup>5</sup> x<sup>4</sup> feet<sup>2</sup> $9.<sup>95</sup></p>",
            "(1 + rate) 5 x 4 feet 2 $9. 95",
        ),
        (HTML, "<ol><li>pay<li></ol><p>Then go.</p>", "1. pay\n\nThen go."),
        (HTML, "<p>buyer<s>/</s>seller</p>", "buyer seller\n\n/"),
        (FLOWED, "> We indem \n> nify \nYou do  \n so.", "> We indemnify\nYou do so."),
    ],
)
def test_body_has_the_text_that_it_shows(load_part, content_type, content, expected_text):
    assert load_part(make_part(content_type, content.encode()))[0] == expected_text


def test_alternative_with_only_a_byte_order_mark_is_empty(load_part):
    parts = [make_part("text/plain", "\ufeff\n".encode()), make_part(HTML, b"<p>We accept.")]
    assert load_part(make_multipart("alternative", *parts))[0] == "We accept."


def test_base64_continues_after_its_padding(load_part):
    chunks = b"".join(map(base64.encodebytes, [b"We a", b"ccept", b"."]))
    assert (
        load_part(make_part("text/plain", chunks, "Content-Transfer-Encoding: base64\n"))[0] == "We accept."
    )


def test_later_message_of_a_mailbox_is_an_attachment(load_part, read_document, path):
    later = b"\nFrom ann@example.com Mon Jan  1 00:00:00 2024\nSubject: Re\n\nWe revoke.\n"
    assert load_part(make_multipart("mixed", BODY) + later)[0] == "We accept."
    assert read_document(f"{path}/attachment-1.eml").has_phrase("we revoke")


@pytest.mark.parametrize(
    ("name", "content_type", "content", "disposition"),
    [
        ("fees.csv", "text/csv; charset=utf-8", b"M\xfcller", "attachment"),
        ("note.txt", "text/plain; charset=utf-8", b"M\xfcller", "attachment"),
        ("lease.pdf.p7m", "application/pkcs7-mime", b"0", "attachment"),
        (
            "cut.eml",
            "message/rfc822",
            b"Subject: Old\n" + make_part("multipart/mixed; boundary=b", b"--b\n\nIt en"),
            "attachment",
        ),
        ("page.jpg", "image/jpeg\nContent-ID: <1@phone>", b"0", "inline"),
    ],
)
def test_unreadable_attachment_is_named_and_the_body_is_loaded(
    load_part, name, content_type, content, disposition
):
    attachment = make_part(content_type, content, f"Content-Disposition: {disposition}; filename={name}\n")
    text, diagnostics = load_part(make_multipart("mixed", BODY, attachment))
    assert text == "We accept." and name in diagnostics


def test_inline_pgp_message_is_refused(load_refused_file, path):
    path.write_text("Subject: Offer\n\n-----BEGIN PGP MESSAGE-----\n\nhQEMA5x1\n-----END PGP MESSAGE-----\n")
    assert "encrypted" in load_refused_file(path)


@pytest.mark.parametrize(
    ("label", "content", "expected_text"),
    [("gb2312", b"\x80100", "€100"), ("EUC-KR", b"\xa2\xe8 1", "㉾ 1"), ("Shift_JIS", b"\x5c100", "¥100")],
)
def test_charset_keeps_the_characters_that_its_extension_lacks(load_part, label, content, expected_text):
    assert load_part(make_part(f"text/plain; charset={label}", content))[0] == expected_text


def test_white_space_after_base64_padding_ends_no_text(load_file, path):
    headers = "Subject: =?utf-8?B?UGE=?=\n  =?utf-8?B?eQ==?=\nContent-Transfer-Encoding: base64\n"
    path.write_bytes(make_part("text/plain", b"Z28= \r\nIG5vdw==", headers))
    assert "\n\n".join(load_file(path).texts) == "Subject: Pay\n\ngo now"


@pytest.mark.parametrize(
    ("subject", "expected_subject"),
    [
        ("=?gb2312?Q?=80100_due?=", "€100 due"),
        ("=?EUC-KR?B?oug?= 1", "㉾ 1"),
        ("Re: =?Shift_JIS?q?=5C100?=", "Re: ¥100"),
        ("=?gbk?Q?=BC?=\n =?GBK?Q?=DB=80?=", "价€"),
        ("=?utf-8?B?ww==?= =?utf-8?B?qQ==?=  =?iso-8859-1*fr?Q?t=E9?= =? x", "été =? x"),
        ("=?us-ascii?B?UGE=?= =?utf-8?B?eQ==?= =?x-unknown?Q?_now?=", "Pay now"),
        ("=?iso-2022-jp?B?GyRCN0AbKEI=?= =?iso-2022-jp?B?GyRCTHMbKEI=?=", "契約"),
    ],
)
def test_encoded_words_are_decoded_like_a_body(load_file, path, subject, expected_subject):
    path.write_bytes(f"Subject: {subject}\n".encode() + BODY)
    assert "\n\n".join(load_file(path).texts) == f"Subject: {expected_subject}\n\nWe accept."


@pytest.mark.parametrize(
    ("sentence", "notes", "expected"),
    [
        ("in 2030<sup>4</sup> at", "", "in 2030 at"),
        ("at $500<sup>4</sup>, or", "<p><sup>4</sup> Net.</p>", "at $500, or"),
        (
            "Exhibit B<sup>1</sup> and (1 + r)<sup>2,3</sup> apply",
            "<p><sup>1</sup> A.</p><table><tr><td><sup>2</sup> B.<td><sup>3</sup> C.</table>",
            "Exhibit B and (1 + r) apply",
        ),
        ("of 2048<sup>2</sup> or $2030<sup>5</sup> or", "", "of 2048 2 or $2030 5 or"),
        ("rent<sup>4</sup> of x<sup>4</sup> is", "<p><sup>4</sup> Net.</p>", "rent of x 4 is"),
        ("x<sup>4</sup> and y<sup>4</sup> are", "<p><sup>4</sup> Net.</p>", "x 4 and y 4 are"),
        ("of 66 <sup>2</sup>/3 is", "<p><sup>2</sup> Net.</p>", "of 66 2/3 is"),
        ("of x<sup>2</sup> is", "<p><sup>2</sup>/3 vote.</p>", "of x 2 is"),
    ],
)
def test_raised_number_leaves_its_sentence_only_as_the_mark_of_a_note(load_part, sentence, notes, expected):
    text, _ = load_part(make_part(HTML, f"<p>{sentence}</p>{notes}".encode()))
    assert text.startswith(expected)
    assert sorted(filter(str.isdigit, text)) == sorted(filter(str.isdigit, sentence + notes))


@pytest.mark.parametrize(
    "note", ["4. Or later.", "[4] Or later.", "<sup>4</sup> Or later than x<sup>4</sup>."]
)
def test_raised_number_that_may_mark_a_note_matches_in_both_readings(load_part, read_document, path, note):
    body = f"<p>It is fixed. It ends on day 30<sup>4</sup> at the latest. It is final.</p><p>{note}</p>"
    text, _ = load_part(make_part(HTML, body.encode()))
    assert read_document(path).list_missed(["day 30 at the latest", "day 30 4 at the latest"]) == []
    assert text.count("It is f") == 2


def test_exponent_without_a_note_has_one_reading(load_part):
    body = b"<p>4. Limits</p><p>It has 30<sup>4</sup> cells.</p><p>5. Term</p>"
    assert "30 cells" not in load_part(make_part(HTML, body))[0]


def test_paragraph_that_only_the_html_alternative_has_is_stored(load_part):
    plain = make_part("text/plain", b"DEAR SIR,\n\nThe tenant *may* sublet\nthe shop.\n\nIt is not final.")
    html = b"<p>Dear Sir</p><p>The tenant may sublet the shop.</p><p>The tenant may not sublet.</p>"
    text, _ = load_part(make_multipart("alternative", plain, make_part(HTML, html)))
    assert text.endswith("It is not final.\n\nThe tenant may not sublet.") and text.count("shop") == 1


@pytest.mark.parametrize(
    ("plain", "html", "expected_count"),
    [
        ("Sign it <https://example.com/a> before noon.", 'Sign <a href="/a">it</a> before noon.', 1),
        ("Sign it<mailto:a@example.com> [image: Pen] before noon.", "Sign it before noon.", 1),
        ("Sign it: https://example.com/a before noon.", "Sign it before noon.", 1),
        ("See www.example.com [1] before noon.", "See www.example.com before noon.", 1),
        ("1. Sign it before noon.", '<ol type="a"><li>Sign it before noon.</ol>', 1),
        ("30. Sign it before noon.", "<p>31. Sign it before noon.", 2),
        ("See https://example.com/a before noon.", "See https://example.com/b before noon.", 2),
        ("Pay $500 before noon.", "Pay €500 before noon.", 2),
        ("Pay 1,500 before noon.", "Pay 1.500 before noon.", 2),
        ("Pay 5 more before noon.", "Pay 5% more before noon.", 2),
        ("Pay 5 % more before noon.", "Pay 5% more before noon.", 1),
    ],
)
def test_html_alternative_is_stored_only_if_its_content_differs(load_part, plain, html, expected_count):
    parts = make_part("text/plain", plain.encode()), make_part(HTML, html.encode())
    assert load_part(make_multipart("alternative", *parts))[0].count("before noon") == expected_count


def test_unreadable_alternative_is_named_and_the_body_is_stored(load_part):
    text, diagnostics = load_part(make_multipart("alternative", BODY, make_part(HTML, b"caf\xe9")))
    assert text == "We accept." and "an alternative of the body is not read" in diagnostics


@pytest.mark.parametrize(
    ("css", "attribute", "expected"),
    [
        ("", 'style="DISPLAY: block"', "200 Agents"),
        (
            "<!-- /* a { */ p, div.sum span.label { color: red; display: block } -->",
            'class="x label"',
            "200 Agents",
        ),
        (".sum > * { display: flex }", "", "200 Agents"),
        ("body > span { display: block }", "", "200Agents"),
        ("body > div>span { display: block }", "", "200 Agents"),
        ("span.x { display: inline } div span { display: block }", 'class="x"', "200Agents"),
        ("span { display: inline } span { display: block }", "", "200 Agents"),
        ("#x { display: block }", 'id="x" style="display: inline-block"', "200Agents"),
        ("span { display: block !important }", 'style="display: inline"', "200 Agents"),
        ('</style><style media="print">span { display: block }', "", "200Agents"),
        ('</style><style media="print, only screen">span { display: block }', "", "200 Agents"),
        (".other span { display: block } @media print { span { display: block } }", "", "200Agents"),
    ],
)
def test_element_that_css_shows_as_a_block_joins_no_words(load_part, css, attribute, expected):
    html = f'<style>{css}</style><div class="sum"><b>200</b><span {attribute}>Agents</span></div>'
    assert load_part(make_part(HTML, html.encode()))[0] == expected


def test_lines_that_end_with_a_carriage_return_are_named(load_refused_file, path):
    path.write_bytes(b"Subject: Offer\rTo: a@example.com\r\rWe accept.\r")
    assert "end with CR alone" in load_refused_file(path)

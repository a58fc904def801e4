"""Writes minimal PDF files."""

# Lam with alef, alef, meem, lam with alef and hamza, and seen.
ARABIC_GLYPHS = "/uni0644_uni0627/uni0627/uni0645/uni0644_uni0623/uni0633"


def format_text(x, y, text, size=12, direction="1 0 0 1"):
    return f"BT/F {size} Tf {direction} {x} {y} Tm<{text.encode('cp1252').hex()}>Tj ET\n"


def make_scan(line_count):
    """Returns the operators of a picture that fills the page, and has lines of dark strokes."""
    blank = b"\xff" * 64
    line = b"\xff" * 8 + b"\x00\xff" * 24 + b"\xff" * 8
    pixels = (blank * 16 + (line + blank) * line_count).ljust(64 * 96, b"\xff")
    return f"q 612 0 0 792 0 0 cm BI/Subtype/Image/W 64/H 96/BPC 8/CS/G/F/AHx ID {pixels.hex()}> EI Q\n"


def make_page(lines, line_height=14, x=72, y=700):
    return [(x, y - line_height * index, line) for index, line in enumerate(lines)]


def write_pdf(path, pages):
    """Each page is a list of the arguments of format_text, in points and in drawing order, or of operators.

    The font is Times.
    """
    children = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(pages)))
    objects = [
        "<</Type/Catalog/Pages 2 0 R>>",
        f"<</Type/Pages/Count {len(pages)}/Kids[{children}]/MediaBox[0 0 612 792]>>",
        "<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman/Encoding/WinAnsiEncoding>>>>>>",
    ]
    for page in pages:
        stream = "".join(text if isinstance(text, str) else format_text(*text) for text in page)
        objects.append(f"<</Type/Page/Parent 2 0 R/Resources 3 0 R/Contents {len(objects) + 2} 0 R>>")
        objects.append(f"<</Length {len(stream)}>>stream\n{stream}endstream")
    size = len(objects) + 1
    body, references = "%PDF-1.4\n", f"xref\n0 {size}\n0000000000 65535 f \n"
    for number, content in enumerate(objects, 1):
        references += f"{len(body):010} 00000 n \n"
        body += f"{number} 0 obj\n{content}\nendobj\n"
    path.write_text(f"{body}{references}trailer<</Size {size}/Root 1 0 R>>\nstartxref\n{len(body)}\n%%EOF\n")


def write_right_to_left_pdf(path, line, glyph_names):
    """The letters of line from "à" to "ç" stand for glyph_names."""
    write_pdf(path, [[(72, 700, line)]])
    font = f"/Encoding<</Differences[224{glyph_names}]>>/FirstChar 32/LastChar 231/Widths[{'500 ' * 200}]"
    path.write_text(path.read_text().replace("/Encoding/WinAnsiEncoding", font))

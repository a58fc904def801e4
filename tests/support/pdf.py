"""Writes minimal PDF files."""


def format_text(x, y, text, size=12, direction="1 0 0 1"):
    return f"BT/F {size} Tf {direction} {x} {y} Tm<{text.encode('cp1252').hex()}>Tj ET\n"


def make_scan(line_count):
    """Returns the operators of a picture that fills the page, with dark strokes in each of its first lines."""
    rows = [b"\xff" * 64] * 8 + [b"\xff" * 8 + b"\x00\xff" * 24 + b"\xff" * 8, b"\xff" * 64] * line_count
    pixels = b"".join(rows).ljust(64 * 64, b"\xff")
    return f"q 612 0 0 792 0 0 cm BI/W 64/H 64/BPC 8/CS/G/F/AHx ID {pixels.hex()}> EI Q\n"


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

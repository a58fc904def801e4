"""Passages and queries for tests."""

import gzip
import json
import random
import subprocess
import sys

from .binary import REPOSITORY
from .client import encode_json_lines

SHARED_DATA = REPOSITORY.parent / "shared/data"

# Each text exercises a normalization or tokenization rule that ASCII contracts don't.
MULTILINGUAL_TEXTS = [
    "Die Kündigung des Vertrags bedarf der Schriftform; Straße, STRASSE und Maßnahme.",
    "La résiliation du contrat prend effet à l'échéance, sans préjudice des indemnités.",
    "La re\u0301siliation de\u0301compose\u0301e du contrat a\u0300 l'e\u0301che\u0301ance.",
    "Договор может быть расторгнут по соглашению Сторон.",
    "Η ΣΥΜΒΑΣΗ λύεται με γραπτή ειδοποίηση του ΜΙΣΘΩΤΗ ΟΔΟΣ.",
    "İşbu SÖZLEŞME İstanbul mahkemelerinin yetkisine tabidir.",
    "当事人一方不履行合同义务的，应当承担违约责任。",
    "本契約は、書面による通知をもって解除することができます。ライセンス ﾗｲｾﾝｽ",
    "본 계약은 서면 통지로 해지할 수 있습니다.",
    "สัญญานี้อาจถูกยกเลิกได้โดยการแจ้งเป็นลายลักษณ์อักษร",
    "يجوز لأي من الطرفين إنهاء هذا العقد بإشعار كتابي.",
    "यह अनुबंध लिखित सूचना द्वारा समाप्त किया जा सकता है।",
    "ＦＵＬＬＷＩＤＴＨ ﬁnal conﬁdential ½ § 12(b)² Ⅳ ™ soft\u00adhyphen zero\u200bwidth no\u00a0break",
    "Licensee’s “net sales” — €1,250,000.00 (5%) 😀 e-mail: legal@example.com",
]


def generate_passages(count, seed):
    """Return count sample contract passages."""
    script = REPOSITORY / "scripts/generate_contracts.py"
    command = [sys.executable, script, "--count", str(count), "--seed", str(seed)]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()]


def make_multilingual_passages(count):
    """Return count distinct non-ASCII passages."""
    return [
        {
            "id": f"multilingual-{index}",
            "text": f"{MULTILINGUAL_TEXTS[index % len(MULTILINGUAL_TEXTS)]} Artikel {index}",
            "metadata": {"contract_type": "translation"},
        }
        for index in range(count)
    ]


def make_queries(passages, count, seed):
    """Return count queries: keywords, excerpts, whole passages and off-topic text."""
    generator = random.Random(seed)
    queries = []
    for index in range(count):
        words = generator.choice(passages)["text"].split()
        start = generator.randrange(len(words))
        variants = (
            generator.sample(words, min(len(words), generator.randint(2, 5))),
            words[start : start + generator.randint(6, 30)],
            words,
            ["".join(generator.choices("abcdefghijklmnopqrstuvwxyz", k=6)) for _ in range(3)],
        )
        queries.append(" ".join(variants[index % len(variants)]))
    return queries


def read_passages(path):
    with (gzip.open if path.suffix == ".gz" else open)(path, "rb") as lines:
        return [json.loads(line) for line in lines]


def write_passages(path, passages):
    path.write_bytes(encode_json_lines(passages))
    return path

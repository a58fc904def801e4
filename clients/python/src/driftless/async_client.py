"""The client for asyncio."""

import ssl

from driftless.gateway import Gateway
from driftless.operations import Operations


class AsyncClient(Operations):
    """Has the parameters and the methods of Client, as coroutines. The tasks of one event loop may share it.

    It needs aiohttp, which the extra driftless[async] installs.
    """

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    # The imports are local, because a program that uses only Client needs neither aiohttp nor asyncio.
    def _create_gateway(
        self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]
    ) -> Gateway:
        from driftless.aiohttp_gateway import AiohttpGateway

        return AiohttpGateway(url, ssl_context, headers)

    async def _sleep(self, duration_s: float) -> None:
        import asyncio

        await asyncio.sleep(duration_s)
